#!/usr/bin/env python3
"""Times `roost list --long` through one node, on a bucket with a cloud's latency, and checks the names.

    cargo build --workspace --profile quick --bins --example seed_names
    tests/ceilings/listing.py target/quick COUNT
"""

import json
import subprocess
import sys
import time
from pathlib import Path
from urllib.request import urlopen

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "repro"))
from fleet import BIN, Fleet

COUNT = int(sys.argv[2])

fleet = Fleet()
bucket = f"http://127.0.0.1:{fleet.bucket_port}"
fleet.start(0)
subprocess.run([BIN / "examples/seed_names", bucket, "repro", "4", str(COUNT)], check=True)
urlopen(f"{bucket}/_control", json.dumps({"inject": {"callers": "all", "fault": {"latency": "cloud"}}}).encode())

for prefix in ("agent-", "agent-1234") * 3:
    command = [BIN / "roost", "list", "--long", "--prefix", prefix, "--url", f"http://127.0.0.1:{fleet.ports[0]}"]
    began = time.monotonic()
    lines = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
    print(f"{len(lines):,} names in {time.monotonic() - began:.1f} s; the node has had {fleet.peak_mb(0)} MB", flush=True)
    names = (f"agent-{number}" for number in range(COUNT))
    assert [line.split()[-1] for line in lines] == sorted(name for name in names if name.startswith(prefix))
