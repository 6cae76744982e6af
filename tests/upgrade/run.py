#!/usr/bin/env python3
"""Moves a fleet of an earlier release to this build's format under the lab's load, a node at a time.

    tests/upgrade/run.py OLD_BINARIES NEW_BINARIES OUT [FLAGS OF roost-lab run]

The lab checks every answer, and reads all back on empty disks. This adds that no sleeper was rewritten, and
that the busiest database has the new format. The lab starts its nodes through a script, which runs the old
`roost` for a node's first life and the new one for each later life.
"""

import json
import re
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import quote
from urllib.request import urlopen

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "repro"))
import layout

NODES = 4
SETTLED_AFTER_S = 60
KEYS = {"AWS_ACCESS_KEY_ID": "operator", "AWS_SECRET_ACCESS_KEY": "x", "AWS_REGION": "us-east-1"}
LAUNCHER = """#!/bin/sh
for argument; do
  [ "$previous" != --name ] || name=$argument
  case $argument in --endpoint=*) echo "${{argument#*=}}" > {state}/endpoint ;; esac
  previous=$argument
done
if [ -z "$name" ] || mkdir {state}/"$name.old" 2>/dev/null; then exec {old}/roost "$@"; fi
touch {state}/"$name.new"
exec {new}/roost "$@"
"""


def versions(bucket: str) -> dict[str, str]:
    """The ETag of every key."""
    found: dict[str, str] = {}
    while True:
        page = urlopen(f"{bucket}?list-type=2&start-after={quote(max(found, default='!'))}").read().decode()
        found.update(zip(*(re.findall(f"<{tag}>(.*?)</{tag}>", page) for tag in ("Key", "ETag")), strict=True))
        if "<IsTruncated>true" not in page:
            return found


def of_sleepers(objects: dict[str, str]) -> dict[str, str]:
    """The first of a group is always active."""
    return {key: version for key, version in objects.items() if re.search("/sleepers-[1-9]", key)}


def upgrade(lab: subprocess.Popen, state: Path, roost: Path) -> None:
    def until_replaced(nodes: int) -> None:
        while len(list(state.glob("*.new"))) < nodes:
            assert lab.poll() is None, "the lab ended early"
            time.sleep(0.2)

    until_replaced(1)
    time.sleep(1)
    endpoint = (state / "endpoint").read_text().strip()
    bucket = f"{endpoint}/lab"
    command = [roost, "upgrade", "--json", "--bucket=s3://lab", f"--endpoint={endpoint}"]
    early = subprocess.run(command, env=KEYS, capture_output=True, text=True)
    assert early.returncode and "earlier build" in early.stdout + early.stderr, "an old node did not hold the upgrade up"
    asleep = of_sleepers(versions(bucket))

    until_replaced(NODES)
    time.sleep(5)
    hot = next(key for key in versions(bucket) if layout.selects(layout.RECORDS, key) and key.endswith("/hot-0"))
    earlier = urlopen(f"{bucket}/{hot}").read()[4]
    began = time.monotonic()
    version = json.loads(subprocess.check_output(command, env=KEYS))["format_version"]
    took = time.monotonic() - began
    time.sleep(SETTLED_AFTER_S)
    objects = versions(bucket)
    assert asleep and of_sleepers(objects) == asleep, "a sleeper was rewritten"
    assert version == earlier + 1, f"the fleet went from format {earlier} to {version}"
    assert urlopen(f"{bucket}/{hot}").read()[4] == version, "a database that never sleeps has kept its format"
    print(f"The fleet has format {version} after {took:.0f} s, and the sleepers' {len(asleep)} objects are untouched.", flush=True)


def main(old: Path, new: Path, out: Path, flags: list[str]) -> int:
    with tempfile.TemporaryDirectory() as directory:
        state = Path(directory)
        launcher = state / "roost"
        paths = {"state": state, "old": old, "new": new}
        launcher.write_text(LAUNCHER.format(**{name: shlex.quote(str(path)) for name, path in paths.items()}))
        launcher.chmod(0o755)
        command = [new / "roost-lab", "run", HERE / "workload.toml", "--out", out, *flags]
        with subprocess.Popen([*command, "--roost", launcher, "--seeder", old / "roost-lab"]) as lab:
            try:
                upgrade(lab, state, new / "roost")
                return lab.wait()
            finally:
                lab.terminate()


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    sys.exit(main(*(Path(it).resolve() for it in sys.argv[1:4]), sys.argv[4:]))
