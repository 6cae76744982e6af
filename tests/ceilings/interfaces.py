#!/usr/bin/env python3
"""Measures one node's CPU for a small request over HTTP/1.1, HTTP/2 and WebSockets, and checks each answer.

    tests/ceilings/interfaces.py DIR_WITH_THE_BINARIES [--rate N] [--seconds N] [--runs N] [--only INTERFACE]

Three in four requests insert 500 bytes, and the rest read them. A database has one socket, and each request a stream of its own,
as with the JavaScript client. It needs Node.js 20.10 or later, and prints microseconds for each run.
"""
import argparse, subprocess, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "repro"))
from fleet import Fleet, each

DATABASES = 300


def cpu_us() -> float:
    return sum(int(it.read_text().split()[0]) for it in Path(f"/proc/{fleet.nodes[0].pid}/task").glob("*/schedstat")) / 1000


def cost_us(interface: str, seconds: int) -> int:
    before = cpu_us()
    load = [interface, fleet.ports[0], DATABASES, args.rate, seconds]
    subprocess.run(["node", "--no-warnings", "--experimental-websocket", Path(__file__).with_suffix(".mjs"), *map(str, load)], check=True)
    return round((cpu_us() - before) / (args.rate * seconds))


parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("binaries")
parser.add_argument("--rate", type=int, default=1000)
parser.add_argument("--seconds", type=int, default=10)
parser.add_argument("--runs", type=int, default=3)
parser.add_argument("--only", action="append", choices=["http1", "http2", "socket"])
args = parser.parse_args()
fleet = Fleet("--latency", "cloud", nodes=1)
created = each(lambda db: fleet.sql(0, f"d{db}", "CREATE TABLE t (id INTEGER PRIMARY KEY, x)", "INSERT INTO t (x) VALUES (hex(zeroblob(250)))"), range(DATABASES))
assert all(status == 200 for status, _ in created)
cost_us("http2", 3)
costs: dict[str, list[int]] = {interface: [] for interface in args.only or ["http1", "http2", "socket"]}
for _ in range(args.runs):
    for interface, runs in costs.items():
        runs.append(cost_us(interface, args.seconds))
for interface, runs in costs.items():
    print(interface, *runs)
