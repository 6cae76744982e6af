"""Puts a bucket of tests/stored, which an earlier release wrote, into a test store."""
import json, os
from collections.abc import Callable
from pathlib import Path
from urllib.request import Request, urlopen

STORED = Path(os.environ.get("ROOST_SRC", Path(__file__).parents[2])) / "tests/stored"


def upload(name: str, url: str, is_wanted: Callable[[str], bool] = lambda _: True) -> dict[str, list[str]]:
    """Writes its objects under `url`, and returns the rows that each of its databases must have."""
    manifest = json.loads((STORED / f"{name}.json").read_text())
    with open(STORED / f"{name}.bin", "rb") as contents:
        for key, length in map(str.split, manifest["objects"]):
            content = contents.read(int(length))
            if is_wanted(key):
                urlopen(Request(f"{url}/{key}", content, method="PUT")).close()
    return manifest["rows"]
