"""Follows docs/tutorial.md in one language, with the packages that are installed in the current folder."""

import re
import subprocess
import sys
from pathlib import Path

from roost.testing import local_fleet

TUTORIAL = (Path(__file__).parents[2] / "docs/tutorial.md").read_text()
INTERPRETERS = {"python": [sys.executable, "-c"], "js": ["node", "--input-type=module", "--eval"]}


def blocks(language):
    return re.findall(f"```{language}\n(.*?)```", TUTORIAL, re.DOTALL)


def run(language, source, fleet):
    """Returns what a step prints, apart from its request to kill a node, which is obeyed."""
    # Only the ports differ, since 8080 may be in use on this machine.
    source = re.sub(r"http://127\.0\.0\.1:808(\d)", lambda url: fleet.urls[int(url[1])], source)
    victims = {f"kill {node.name}\n": node for node in fleet.nodes}
    output = ""
    with subprocess.Popen([*INTERPRETERS[language], source], stdout=subprocess.PIPE, text=True) as step:
        for line in step.stdout:
            if line in victims:
                victims[line].kill()
            else:
                output += line
    assert step.returncode == 0, source
    return output


language = sys.argv[1]
with local_fleet() as fleet:
    outputs = [run(language, source, fleet) for source in blocks(language)]
assert outputs and outputs == blocks("text"), outputs
