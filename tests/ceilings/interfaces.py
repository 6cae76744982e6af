#!/usr/bin/env python3
"""Measures one node's CPU for a request over HTTP/1.1, HTTP/2 and WebSockets, and checks each answer.

    tests/ceilings/interfaces.py DIR_WITH_THE_BINARIES [--rate N] [--seconds N] [--runs N] [--bytes N] [--tls] [--token] [--only INTERFACE]

Three in four requests insert a text of --bytes, and the rest read one. A database has one socket, and each request a stream of its own,
as with the JavaScript client. It needs Node.js 20.10 or later, `curl`, and `openssl` for --tls. It prints microseconds for each run.
"""
import argparse, os, subprocess, sys, time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "repro"))
from fleet import BIN, Fleet

DATABASES = 300


def run(*command: object) -> str:
    return subprocess.run(list(map(str, command)), cwd=fleet.dir, env=env, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def cpu_us() -> float:
    return sum(int(it.read_text().split()[0]) for it in Path(f"/proc/{fleet.nodes[0].pid}/task").glob("*/schedstat")) / 1000


def cost_us(interface: str, seconds: int) -> int:
    before, clients = cpu_us(), Path(__file__).resolve().with_suffix(".mjs")
    run("node", "--no-warnings", "--experimental-websocket", clients, interface, fleet.ports[0], DATABASES, args.rate, seconds)
    return round((cpu_us() - before) / (args.rate * seconds))


parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("binaries")
parser.add_argument("--rate", type=int, default=1000)
parser.add_argument("--seconds", type=int, default=10)
parser.add_argument("--runs", type=int, default=3)
parser.add_argument("--bytes", type=int, default=500)
parser.add_argument("--tls", action="store_true")
parser.add_argument("--token", action="store_true")
parser.add_argument("--only", action="append", choices=["http1", "http2", "socket"])
args = parser.parse_args()
fleet, env, flags = Fleet("--latency", "cloud"), {**os.environ, "BYTES": str(args.bytes)}, []
if args.tls:
    run("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=roost", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", "key", "-out", "crt")
    env.update(TLS="1", NODE_EXTRA_CA_CERTS=str(fleet.dir / "crt"))
    flags += ["--tls-cert", fleet.dir / "crt", "--tls-key", fleet.dir / "key"]
if args.token:
    run(BIN / "roost", "token", "keygen")
    env["TOKEN"] = run(BIN / "roost", "token", "create", "--prefix", "d")
    flags += ["--keys", fleet.dir / "roost.pub"]
fleet.start(0, *flags, wait=False)
while subprocess.run(["curl", "-sfko", os.devnull, f"http{'s' * args.tls}://127.0.0.1:{fleet.ports[0]}/ready"]).returncode:
    assert fleet.alive(), (fleet.dir / "n0.log").read_text()
    time.sleep(0.2)
env["CREATE"] = "1"
cost_us("http2", 3)
del env["CREATE"]
costs: dict[str, list[int]] = {interface: [] for interface in args.only or ["http1", "http2", "socket"]}
for _ in range(args.runs):
    for interface, runs in costs.items():
        runs.append(cost_us(interface, args.seconds))
for interface, runs in costs.items():
    print(interface, *runs)
