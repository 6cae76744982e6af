"""The session runs on any release of the Agents SDK that has the parts which it relies on."""

import importlib.metadata
import shutil
import subprocess
import sys
from pathlib import Path

import agents
import pytest

from roost.agents._sdk import require_known_parts


def test_a_release_is_not_refused_for_its_number(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(importlib.metadata, "version", lambda _: "9.0.0")
    monkeypatch.delitem(sys.modules, "roost.agents")
    monkeypatch.setattr("roost.agents", sys.modules["roost"].agents)
    assert importlib.import_module("roost.agents").require_known_parts is require_known_parts


def test_a_release_that_has_renamed_a_hook_is_refused_at_import(tmp_path: Path) -> None:
    skipped = shutil.ignore_patterns("__pycache__")
    sdk = shutil.copytree(Path(agents.__file__).parent, tmp_path / "agents", ignore=skipped)
    file = sdk / "memory/openai_responses_compaction_session.py"
    file.write_text(file.read_text().replace("_atomic_replace_items", "_swap_items"))
    command = [sys.executable, "-c", "import roost.agents"]
    ran = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert "ImportError" in ran.stderr
    assert "lacks _atomic_replace_items" in ran.stderr
