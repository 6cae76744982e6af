"""The example and the README run as they are written."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from roost.testing import LocalFleet

PACKAGE = Path(__file__).parents[1]


def test_the_agent_survives_a_kill() -> None:
    example = PACKAGE / "examples/survive_a_kill.py"
    output = subprocess.check_output([sys.executable, example], text=True)
    moved = re.search(r"KILLED (\w+).*paid invoice 104.*finished; (\w+).*paid once", output, re.S)
    assert moved is not None, output
    assert moved[1] != moved[2]


@pytest.mark.parametrize("page", ["README.md", "agents.md", "../../README.md"])
def test_the_readme_prints_what_it_says(fleet: LocalFleet, tmp_path: Path, page: str) -> None:
    readme = (PACKAGE / page).read_text()
    # Only the ports differ, since 8080 may be in use.
    readme = re.sub(r"http://127\.0\.0\.1:808(\d)", lambda url: fleet.urls[int(url[1])], readme)
    source = "\n".join(re.findall(r"```python\n(.*?)```", readme, re.S))
    output = subprocess.check_output([sys.executable, "-c", source], cwd=tmp_path, text=True)
    assert output.splitlines() == re.findall(r"print\(.*\)  # (.*)", source)
