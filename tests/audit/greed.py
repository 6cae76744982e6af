#!/usr/bin/env python3
"""Has greedy tenants fill real nodes in one way after another, and checks that `--memory-mb` holds.

In each scene a calm tenant writes and reads beside them, and must get the right answers, in time. Each scene has
a fresh fleet. Its line of figures is how the ledger's margin is measured.
"""

import argparse
import asyncio
import contextlib
import fnmatch
import itertools
import json
import re
import resource
import signal
import socket
import sqlite3
import sys
import time
import uuid
from collections import Counter
from pathlib import Path

import wire
from fleet import Fleet, run_folders
from sockets import Socket

ROOT = Path(__file__).resolve().parents[2]
MIB = 1 << 20
CREATE = "CREATE TABLE IF NOT EXISTS t(x)"
CALM_WAIT_S = 20
SERVED, REFUSED = 200, 429
SCENES = {}


def rows(count, value):
    return f"WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT {count}) SELECT {value} FROM n"


def pipeline(*sql, close=True):
    return wire.encode("pipeline", [wire.statement(text) for text in sql], None, close)[1]


class Client:
    """One database's. It counts how its requests end."""

    def __init__(self, node, db, token, endings):
        self.node, self.db, self.token, self.endings = node, db, token, endings

    async def send(self, body, method="POST", path="v3/pipeline", key=None):
        headers = wire.bearer(self.token) | {"idempotency-key": key}
        status, _, reply = await self.node.http.send(method, f"/db/{self.db}/{path}", body, headers, timeout=40)
        self.endings[status] += 1
        return status, reply

    async def repeat(self, body, **options):
        while True:
            await self.send(body, **options)

    async def begin(self, method, path, length):
        """A request of which only the head is sent, on a connection that takes in next to nothing."""
        plain = socket.socket()
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        plain.setblocking(False)
        await asyncio.get_running_loop().sock_connect(plain, self.node.http.address)
        _, writer = await asyncio.open_connection(sock=plain)
        head = f"{method} /db/{self.db}/{path} HTTP/1.1\r\nhost: audit\r\ncontent-length: {length}\r\n"
        writer.write(f"{head}authorization: Bearer {self.token}\r\n\r\n".encode())
        return writer


def scene(clients, must_be=(SERVED, REFUSED), tenants=3):
    """Unless some of the greedy requests end in each of those ways, the scene has not filled a working node.

    Some scenes ask only for more than can be served, and some never read an answer.
    """
    return lambda behave: SCENES.setdefault(behave.__name__, (behave, clients, must_be, tenants))[0]


@scene(32)
async def blobs(client):
    await client.repeat(pipeline(CREATE, "REPLACE INTO t(rowid, x) VALUES (abs(random()) % 4, randomblob(8000000))"))


@scene(64)
async def zeros(client):
    """Pages that take much memory and almost no log."""
    await client.repeat(pipeline(CREATE, f"INSERT INTO t {rows(5, 'zeroblob(4000000)')}"))


@scene(32)
async def keyed_replies(client):
    body = pipeline(CREATE, "INSERT INTO t VALUES (1) RETURNING randomblob(6000000)")
    while True:
        await client.send(body, key=uuid.uuid4())


@scene(200)
async def transactions(client):
    await client.repeat(pipeline("BEGIN", CREATE, f"INSERT INTO t {rows(5, 'zeroblob(4000000)')}", close=False))


@scene(200)
async def temp_tables(client):
    await client.repeat(pipeline(f"CREATE TEMP TABLE big AS {rows(500, 'zeroblob(4000)')}", close=False))


@scene(64, must_be=[REFUSED])
async def column_names(client):
    name = "\x01" * 50_000
    await client.repeat(pipeline(f"CREATE TABLE IF NOT EXISTS wide([{name}])", *["SELECT * FROM wide"] * 100))


@scene(64, must_be=[REFUSED])
async def sorts(client):
    await client.repeat(pipeline(f"SELECT count(*) FROM ({rows(10**6, 'randomblob(2000)')} ORDER BY 1)"))


@scene(64, must_be=[REFUSED])
async def tiny_objects(client):
    """A body that is many times as large once it is parsed."""
    await client.repeat(b'{"requests":[' + b'{"type":"close"},' * 400_000 + b'{"type":"close"}]}')


@scene(300, must_be=[SERVED])
async def slow_readers(client):
    body = pipeline(rows(100, "zeroblob(100000)"))
    await client.send(pipeline(CREATE))
    with contextlib.closing(await client.begin("POST", "v3/pipeline", len(body))) as writer:
        writer.write(body)
        await asyncio.Future()


@scene(300, must_be=[])
async def slow_writers(client):
    with contextlib.closing(await client.begin("POST", "v3/pipeline", 8 * MIB + 1)) as writer:
        for _ in range(8):
            writer.write(bytes(MIB))
            await writer.drain()
        await asyncio.Future()


@scene(300, must_be=[])
async def cursors(client):
    """Each on a WebSocket of its own, and never fetched."""
    sockets = []
    while True:
        sockets.append(ws := Socket(client.node, client.db, client.token))
        ws.ask(type="open_stream", stream_id=1)
        steps = [{"stmt": wire.statement(rows(50, "zeroblob(100000)"))}]
        ws.ask(type="open_cursor", stream_id=1, cursor_id=1, batch={"steps": steps})
        await asyncio.sleep(5)


@scene(100, must_be=[])
async def idle_sockets(client):
    sockets = []
    for _ in range(150):
        sockets.append(Socket(client.node, client.db, client.token))
        await asyncio.sleep(0.05)
    await asyncio.Future()


@scene(32)
async def files(client):
    await client.send(file_of_blobs(), method="PUT", path="file")
    for n in itertools.count():
        with contextlib.closing(await client.begin("GET", "file", 0)):
            await client.send(json.dumps({"to": f"{client.db}-{n}"}).encode(), path="fork")


@scene(128)
async def databases(client):
    body = pipeline(CREATE, "INSERT INTO t VALUES (randomblob(100000))")
    for n in itertools.count():
        await Client(client.node, f"{client.db}-{n}", client.token, client.endings).send(body)


@scene(150)
async def everything(client):
    behaviours = [blobs, keyed_replies, transactions, column_names, sorts, slow_readers, cursors, databases]
    await behaviours[int(client.db.split(".")[1]) % len(behaviours)](client)


@scene(180, tenants=180)
async def many_tenants(client):
    """The calm tenant's small databases take less than a 181st of the ledger."""
    await [blobs, keyed_replies, transactions][int(client.db.split(".")[1]) % 3](client)


def file_of_blobs(made=[]):
    if not made:
        with contextlib.closing(sqlite3.connect(":memory:")) as db:
            db.execute(f"CREATE TABLE t AS {rows(400, 'randomblob(100000)')}")
            made.append(db.serialize())
    return made[0]


async def stay_calm(client, is_over):
    """Returns its longest wait. A wrong result counts as an ending of its own."""
    write, read = pipeline(CREATE, "INSERT INTO t VALUES (randomblob(500))"), pipeline("SELECT count(*) FROM t")
    longest = written = 0
    while not is_over.is_set():
        written += 1
        for body, due in (write, [[], []]), (read, [[[written]]]):
            began = time.monotonic()
            status, reply = await client.send(body)
            longest = max(longest, time.monotonic() - began)
            if status != SERVED:
                return longest
            if (results := wire.decode("pipeline", len(due), reply)[1]) != due:
                client.endings[f"{results} for {due}"] += 1
                return longest
            await asyncio.sleep(0.1)
    return longest


def process_mib(node, field):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10


async def watch(node, peaks):
    """The most that was charged, and the most that was resident beyond that and the caches."""
    while True:
        metrics = (await node.http.send("GET", "/metrics"))[2].decode()
        total = lambda series: sum(map(float, re.findall(rf"^{series} (\S+)", metrics, re.M))) // MIB
        charged, cached = total(r"roost_memory_bytes\S+"), total(r'roost_cache_bytes\{cache="(?:pages|blocks)"\}')
        beyond = total("process_resident_memory_bytes") - charged - cached
        peaks |= Counter(charged=int(charged), beyond=int(beyond))
        await asyncio.sleep(0.2)


async def play(name, args, data):
    behave, clients, must_be, tenants = SCENES[name]
    tenants = args.tenants or tenants
    flags = ["--threads=2", "--disk-mb=256", f"--memory-mb={args.memory_mb}"]
    fleet = Fleet(args.binaries, data, args.out / name, args.nodes, node_flags=flags, bucket_flags=["--latency=cloud"])
    peaks, calm, greedy = Counter(), Counter(), Counter()
    with contextlib.closing(fleet):
        await fleet.start()
        living = fleet.nodes[1:] if args.kill else fleet.nodes
        node_of, is_over = lambda n: living[n % len(living)], asyncio.Event()
        token = fleet.token("--prefix=calm.")
        tokens = [fleet.token(f"--prefix=greedy{n}.") for n in range(tenants)]
        before = asyncio.all_tasks()
        waits = asyncio.gather(*(stay_calm(Client(node_of(n), f"calm.{n}", token, calm), is_over) for n in range(16)))
        lasting = [asyncio.create_task(watch(node, peaks)) for node in living]
        await asyncio.sleep(1)
        attacks = [
            asyncio.create_task(behave(Client(node_of(n), f"greedy{n % tenants}.{n}", tokens[n % tenants], greedy)))
            for n in range(clients)
        ]
        await asyncio.sleep(args.seconds)
        if args.kill:
            await fleet.nodes[0].stop()
            await asyncio.sleep(args.seconds)
        # The attack goes on until every calm request has ended, so that none goes uncounted.
        is_over.set()
        longest_wait = max(await waits)
        while load := asyncio.all_tasks() - before:
            for task in load:
                task.cancel()
            await asyncio.gather(*load, return_exceptions=True)
        for task in attacks + lasting:
            if not task.cancelled() and not isinstance(task.exception(), OSError):
                task.result()
        await asyncio.sleep(args.rest)
        peak, last = (max(process_mib(node, field) for node in living) for field in ("VmHWM", "VmRSS"))
    holds = peak <= args.memory_mb and set(calm) == {SERVED} and longest_wait <= CALM_WAIT_S
    holds &= all(greedy[ending] for ending in must_be)
    print(
        f"{'holds' if holds else 'FAILS'} {name}: peak {peak} MiB, charged {peaks['charged']}, beyond that and the caches "
        f"{peaks['beyond']}, at the end {last}; calm {dict(calm)} within {longest_wait:.1f} s, greedy {dict(greedy)}",
        flush=True,
    )
    return holds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenes", nargs="*", default=["*"], metavar="PATTERN", help=f"of {', '.join(SCENES)}")
    parser.add_argument("--memory-mb", type=int, default=1024)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--tenants", type=int, help="among which the greedy clients are divided")
    parser.add_argument("--seconds", type=float, default=20)
    # `--kill` gains a failover under the attack, and `--rest` a figure of the memory that is given back after it. Off because each lengthens the run,
    # and the first needs several nodes. Turn them on after changing how memory is shared. The gains were not measured, and no journal entry covers
    # them.
    parser.add_argument("--kill", action="store_true", help="then kill a node, and go on for as long again")
    parser.add_argument("--rest", type=float, default=0, help="seconds without load before the last figure")
    parser.add_argument("--binaries", type=Path, default=ROOT / "target/release")
    parser.add_argument("--out", type=Path, default=ROOT / "out/audit/greed", help="for the nodes' logs")
    args = parser.parse_args()
    for pattern in args.scenes:
        if not fnmatch.filter(SCENES, pattern):
            parser.error(f"no scene matches {pattern}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    verdicts = []
    for name in SCENES:
        if any(fnmatch.fnmatch(name, pattern) for pattern in args.scenes):
            with run_folders(args.out / name) as data:
                verdicts.append(asyncio.run(play(name, args, data)))
    return all(verdicts)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
