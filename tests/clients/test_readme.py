"""The first examples of the README and of the stock clients' page, and the query that `roost dev` prints, run as they are written."""

import re
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).parent
INTERPRETERS = {
    "sh": ["sh", "-c"],
    "js": ["node", "--input-type=module", "--eval"],
    "python": [sys.executable, "-c"],
}


def run(language, source):
    command = [*INTERPRETERS[language], source]
    return subprocess.run(command, cwd=HERE, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_each_example_sees_the_notes_of_those_before_it(fleet):
    readme, clients = ((HERE.parents[1] / page).read_text() for page in ("README.md", "docs/clients.md"))
    readme = readme.partition("## An agent")[0] + clients
    # Only the ports differ, since 8080 may be in use on this machine.
    readme = re.sub(r"http://127\.0\.0\.1:808(\d)", lambda url: fleet.nodes[int(url[1])].url, readme)
    notes = []
    for language, note in [("sh", "from curl"), ("js", "from JavaScript"), ("python", "from Python")]:
        output = run(language, re.search(f"```{language}\n(.*?)```", readme, re.DOTALL)[1])
        notes.append(note)
        assert re.findall(r"from \w+", output) == notes


def test_the_query_that_dev_prints_works(fleet):
    reply = run("sh", fleet.first_query)
    assert '"hello"' in reply and '"error"' not in reply
