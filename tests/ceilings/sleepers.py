#!/usr/bin/env python3
"""Measures what grows with the number of sleeping databases: a start, an idle fleet, wakes, listings and backups.

    tests/ceilings/sleepers.py target/quick COUNT [backup]

The bucket has a cloud's latency and no limits. It needs about 3 KB of TMPDIR for each database, and twice that with `backup`.
"""

import json
import random
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "repro"))
from fleet import BIN, KEYS, Fleet

COUNT, NODES = int(sys.argv[2]), 3
WAKES_PER_S = 300
# Enough for every part of the catalogue to spill.
WAKES = min(40_000, COUNT // 2)
WORKLOAD = f"""
name = "sleepers"
seed = 1
warmup_s = 1
duration_s = 1
fleet = {{ nodes = {NODES} }}
[[group]]
name = "agent"
stored = {COUNT}
active = 1
writes_per_s = 1
size_kb = {{ min = 1, median = 1, max = 1 }}
payload_bytes = {{ min = 100, median = 100, max = 100 }}
write_mix = {{ append = 1 }}
"""

fleet = Fleet()
STORE = ["--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"]


def control(command: object) -> dict:
    return json.loads(fleet.ask_bucket("POST", "/_control", json.dumps(command))[1])


@contextmanager
def measured(what: str) -> Iterator[None]:
    before, began = control("stats")["by_kind"], time.monotonic()
    yield
    took, after = time.monotonic() - began, control("stats")["by_kind"]
    print(f"{what}: {took:.1f} s; the largest node has had {max(map(fleet.peak_mb, fleet.nodes), default=0)} MB")
    for kind, counts in after.items():
        more = {name: count - before.get(kind, {}).get(name, 0) for name, count in counts.items()}
        if any(more.values()):
            print(f"    {kind or '/'}:", ", ".join(f"{count:,} {name}" for name, count in more.items() if count), flush=True)


def run(program: str, *arguments: object) -> str:
    return subprocess.run([BIN / program, *map(str, arguments)], env=KEYS, check=True, stdout=subprocess.PIPE, text=True).stdout


def time_each(what: str, names: list[str], ask: Callable[[int, str], int], status: int) -> None:
    """Sends one request for each name, at an even rate."""

    def one(index: int) -> float:
        due = began + index / WAKES_PER_S
        time.sleep(max(0, due - time.monotonic()))
        assert (got := ask(index % NODES, names[index])) == status, f"{names[index]} got {got}"
        return time.monotonic() - due

    with measured(f"{len(names):,} {what}"), ThreadPoolExecutor(WAKES_PER_S) as pool:
        began = time.monotonic()
        waits = sorted(pool.map(one, range(len(names))))
    print(f"    p50 {waits[len(waits) // 2] * 1e3:.0f} ms, p99 {waits[len(waits) * 99 // 100] * 1e3:.0f}, longest {waits[-1] * 1e3:.0f}")


def write(node: int, name: str) -> int:
    return fleet.sql(node, name, "CREATE TABLE woken(x)")[0]


def listed(*flags: str) -> set[str]:
    return set(run("roost", "list", "--url", f"http://127.0.0.1:{fleet.ports[0]}", *flags).split())


def back_up(what: str) -> None:
    with measured(what):
        print(run("roost", "backup", *STORE, "--to", "s3://vault", "--requests-per-s", 50_000).strip())


(workload := fleet.dir / "sleepers.toml").write_text(WORKLOAD)
with measured(f"Seeding {COUNT:,}"):
    run("roost-lab", "seed", workload, *STORE)
control({"inject": {"callers": "all", "fault": {"latency": "cloud"}}})
for node in range(NODES):
    with measured(f"Starting node {node}"):
        fleet.start(node, threads=4)
time.sleep(30)
with measured("Idle"):
    time.sleep(60)

sleepers = [f"agent-{number}" for number in random.sample(range(COUNT), WAKES + 1000)]
time_each("wakes", sleepers[:WAKES], write, 200)
time_each("creations", [f"new-{number}" for number in range(1000)], write, 200)
time_each("unused names", [f"agent-{number}x" for number in range(1000)], lambda node, name: fleet.http(node, "GET", f"/db/{name}")[0], 404)
with measured("The first page of a listing"):
    assert fleet.http(0, "GET", "/db")[0] == 200
names = {f"agent-{number}" for number in range(COUNT)}
for prefix in ["agent-12345", "agent-"]:
    wanted = {name for name in names if name.startswith(prefix)}
    with measured(f"Listing {len(wanted):,} names"):
        assert listed("--prefix", prefix) == wanted

if "backup" in sys.argv:
    back_up("The first backup")
    time_each("wakes", sleepers[WAKES:], write, 200)
    back_up("The next backup")
