#!/usr/bin/env python3
"""Times forks on three nodes and a bucket with a cloud's latency, and checks each fork's rows.

    tests/ceilings/forks.py DIR_WITH_THE_BINARIES [FORKS_OF_A_TEMPLATE]
"""

import json
import sys
import time
from pathlib import Path
from urllib.request import urlopen

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "repro"))
import layout
from fleet import Fleet, each, rows

NODES = 3
SIZES_MB = (0.05, 1, 10, 50, 200)
FORKS_OF_EACH_SIZE = 200
FORKS_OF_A_TEMPLATE = int(sys.argv[2]) if sys.argv[2:] else 1000
LINKS = 100
ROW_BYTES = 10_000
LAST_ROW = "SELECT rowid, hex(substr(x, 9000, 16)) FROM t ORDER BY rowid DESC LIMIT 1"
FIRST_ROW = "SELECT hex(substr(x, 9000, 16)) FROM t WHERE rowid = 1"

fleet = Fleet("--latency", "cloud", "--stream-mb-s", 80, "--stall-fraction", 0.002, nodes=NODES)


def sql(name: str, *statements: str) -> list:
    status, results = fleet.sql(hash(name) % NODES, name, *statements)
    assert status == 200 and not any(isinstance(it, str) for it in results), (name, status, results)
    return results


def fill(megabytes: float) -> str:
    name, left = f"of-{megabytes}-mb", int(megabytes * 1e6 / ROW_BYTES)
    sql(name, "CREATE TABLE t(x)", "CREATE TABLE own(x)")
    while left:
        sql(name, "INSERT INTO t " + rows(min(left, 500), ROW_BYTES))
        left -= min(left, 500)
    return name


def fork(parent: str, child: str) -> float:
    began = time.monotonic()
    status, reply = fleet.http(hash(child) % NODES, "POST", f"/db/{parent}/fork", json.dumps({"to": child}))
    assert status in (200, 201), (status, reply)
    return time.monotonic() - began


def delete(name: str) -> None:
    assert fleet.http(hash(name) % NODES, "DELETE", f"/db/{name}")[0] == 200


def report(what: str, seconds: list[float]) -> None:
    ms = sorted(round(1000 * it) for it in seconds)
    figures = f"first {1000 * seconds[0]:.0f} ms, p50 {ms[len(ms) // 2]}, p99 {ms[(len(ms) - 1) * 99 // 100]}, slowest {ms[-1]}"
    print(f"{what}: {len(ms)} forks, {figures}", flush=True)


def one_after_another(parent: str) -> list[str]:
    children = [f"{parent}-{it}" for it in range(FORKS_OF_EACH_SIZE)]
    report(parent, [fork(parent, child) for child in children])
    return children


def chain(parent: str) -> list[str]:
    """Each link is written to, forked and then deleted."""
    seconds = [fork(parent, "link-0")]
    for link in range(LINKS):
        sql(f"link-{link}", "INSERT INTO own " + rows(1, ROW_BYTES))
        seconds.append(fork(f"link-{link}", f"link-{link + 1}"))
    each(delete, [f"link-{link}" for link in range(LINKS)])
    assert sql(f"link-{LINKS}", "SELECT count(*) FROM own") == [[[str(LINKS)]]]
    report("a chain", seconds)
    return [f"link-{LINKS}"]


def layers() -> dict[str, int]:
    return layout.sizes(lambda query: urlopen(f"http://127.0.0.1:{fleet.bucket_port}/repro{query}").read().decode(), layout.LAYERS)


parents = each(fill, SIZES_MB)
template = parents[SIZES_MB.index(10)]
expected = {parent: sql(parent, FIRST_ROW, LAST_ROW) for parent in parents}
jobs = [(chain, template), *((one_after_another, parent) for parent in parents)]
forks = {child: parent for (_, parent), made in zip(jobs, each(lambda job: job[0](job[1]), jobs)) for child in made}

agents, began = [f"agent-{it}" for it in range(FORKS_OF_A_TEMPLATE)], time.monotonic()
seconds = each(lambda child: fork(template, child), agents)
report(f"32 at a time, in {time.monotonic() - began:.0f} s", seconds)
forks |= dict.fromkeys(agents, template)
print(f"{len(forks)} forks and their parents have {sum(layers().values()) / 1e6:.0f} MB of layers", flush=True)

each(delete, parents)
assert all(each(lambda child: sql(child, FIRST_ROW, LAST_ROW) == expected[forks[child]], forks))
print("Every fork has outlived its parent", flush=True)
each(delete, forks, 64)
began = time.monotonic()
while layers():
    assert time.monotonic() - began < 900, "layers stay"
    time.sleep(2)
print(f"No layer is left {time.monotonic() - began:.0f} s after the last deletion")
