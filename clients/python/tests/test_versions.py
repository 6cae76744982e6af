"""The connectors run only on the releases of their frameworks that they have been tested with."""

import importlib
import importlib.metadata
import sys
import tomllib
from pathlib import Path

import pytest

from roost._versions import TESTED

CONNECTORS = [("langgraph", "langgraph")]


@pytest.mark.parametrize(("connector", "package"), CONNECTORS)
def test_the_next_patch_release_is_refused_at_import(
    monkeypatch: pytest.MonkeyPatch, connector: str, package: str
) -> None:
    series, _, patch = TESTED[package][-1].rpartition(".")
    untested = f"{series}.{int(patch) + 1}"
    monkeypatch.setattr(importlib.metadata, "version", lambda _: untested)
    monkeypatch.delitem(sys.modules, f"roost.{connector}", raising=False)
    with pytest.raises(ImportError, match=f"not been tested with {package} {untested}"):
        importlib.import_module(f"roost.{connector}")


@pytest.mark.parametrize(("connector", "package"), CONNECTORS)
def test_the_extra_installs_only_tested_releases(connector: str, package: str) -> None:
    project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
    first, last = TESTED[package][0], TESTED[package][-1]
    allowed = f"=={first}" if first == last else f">={first},<={last}"
    assert project["optional-dependencies"][connector] == [package + allowed]
