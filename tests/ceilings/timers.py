#!/usr/bin/env python3
"""Times timers and tails on three nodes and a bucket with the target's latency and limits.

    tests/ceilings/timers.py DIR_WITH_THE_BINARIES [RATE [SECONDS [AT_ONCE [FUTURE]]]]

Each timer is in a sleeping database of its own. RATE come due each second for SECONDS, then AT_ONCE in one moment,
and FUTURE are set for next year. Every timer must be handed out once, and is deleted under its fence.
"""

import asyncio
import json
import os
import re
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "repro"))
import crowd  # noqa: F401 (it raises the limit on connections)
from fleet import Fleet

NODES, WORKERS, LIMIT, WRITERS = 3, 24, 250, 600
SIZES = list(map(int, sys.argv[2:]))
RATE, SECONDS, AT_ONCE, FUTURE = SIZES + [2500, 8, 10_000, 5000][len(SIZES) :]
CREATE = "CREATE TABLE roost_timers(name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)"
READS = r'roost_bucket_requests_total\S*verb="get"'
ASLEEP_AFTER_S = 100
"""A database sleeps a minute after its last request, and a crowd takes a while longer."""
SET_PER_S = int(os.environ.get("SET_PER_S", 700))
"""The slowest at which this machine is expected to create databases."""

LIMITS = ["--writes-per-s", 56_000, "--reads-per-s", 88_000, "--ranges", 16]
fleet = Fleet("--latency", "cloud", "--stream-mb-s", 80, "--stall-fraction", 0.002, *LIMITS)
for node in range(NODES):
    budget = ["--bucket-writes-per-s", 56_000, "--bucket-reads-per-s", 88_000]
    fleet.start(node, *budget, "--memory-mb", 8192, threads=max(2, len(os.sched_getaffinity(0)) // 4))


class Connection:
    """One that is kept open, since Python could not open thousands a second."""

    def __init__(self, number: int) -> None:
        self.port = fleet.ports[number % NODES]
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def post(self, path: str, body: str = "", headers: str = "") -> tuple[int, bytes, Any]:
        while True:
            reader, writer = self.streams = self.streams or await asyncio.open_connection("127.0.0.1", self.port)
            writer.write(f"POST {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n{headers}\r\n{body}".encode())
            try:
                head = await reader.readuntil(b"\r\n\r\n")
            except (asyncio.IncompleteReadError, ConnectionError):
                self.streams = None
                continue
            length = re.search(rb"content-length: (\d+)", head)
            assert length, head
            status, reply = int(head[9:12]), json.loads(await reader.readexactly(int(length[1])))
            if status not in (429, 503):
                return status, head, reply
            await asyncio.sleep(0.2)

    async def sql(self, db: str, *statements: str, headers: str = "") -> tuple[bytes, Any]:
        requests = [{"type": "execute", "stmt": {"sql": it}} for it in statements] + [{"type": "close"}]
        status, head, reply = await self.post(f"/db/{db}/v3/pipeline", json.dumps({"requests": requests}), headers)
        assert status == 200 and all(it["type"] == "ok" for it in reply["results"]), reply
        return head, reply["results"][0]["response"]["result"]["rows"]


def total(series: str) -> float:
    texts = (fleet.http(node, "GET", "/metrics")[1].decode() for node in range(NODES))
    return sum(float(value) for text in texts for value in re.findall(rf"^{series}\S* (\S+)$", text, re.M))


def spread(values: list[float]) -> str:
    ordered = sorted(values)
    return ", ".join(f"{name} {ordered[int(part * (len(ordered) - 1))]:.0f} ms" for name, part in [("p50", 0.5), ("p99", 0.99), ("max", 1)])


async def set_all(timers: Iterator[tuple[str, float]]) -> None:
    async def write(connection: Connection) -> None:
        for db, due_s in timers:
            await connection.sql(db, CREATE, f"INSERT INTO roost_timers VALUES ('t', {due_s * 1000:.0f}, '{db}')")

    await asyncio.gather(*(write(Connection(number)) for number in range(WRITERS)))


async def work_off(prefix: str, count: int) -> None:
    late_ms: dict[str, float] = {}
    unfinished: asyncio.Queue[dict[str, Any]] = asyncio.Queue()
    all_given, cpu_s = asyncio.Event(), total("process_cpu_seconds_total")

    async def ask(connection: Connection) -> None:
        while True:
            status, _, reply = await connection.post(f"/due?prefix={prefix}&limit={LIMIT}&wait=30s&ttl=60s")
            assert status == 200, reply
            for timer in reply["due"]:
                assert timer["db"] == timer["payload"] and timer["db"] not in late_ms, timer
                late_ms[timer["db"]] = time.time() * 1000 - timer["due_ms"]
                unfinished.put_nowait(timer)
            if len(late_ms) == count:
                all_given.set()

    async def finish(connection: Connection) -> None:
        while timer := await unfinished.get():
            await connection.sql(timer["db"], "DELETE FROM roost_timers", headers=f"Roost-Fence: {timer['fence']}\r\n")
            unfinished.task_done()

    async def until_done() -> None:
        await all_given.wait()
        await unfinished.join()

    tasks = [asyncio.create_task(ask(Connection(number))) for number in range(WORKERS)]
    tasks += [asyncio.create_task(finish(Connection(number))) for number in range(WRITERS)]
    ended, _ = await asyncio.wait([*tasks, asyncio.create_task(until_done())], return_when=asyncio.FIRST_COMPLETED)
    ended.pop().result()
    for task in tasks:
        task.cancel()
    assert min(late_ms.values()) >= 0
    cpu_ms = (total("process_cpu_seconds_total") - cpu_s) * 1000 / count
    print(f"{prefix}: {count} timers, late by {spread(list(late_ms.values()))}; {cpu_ms:.1f} ms of CPU each", flush=True)


async def tail(gap_s: float, count: int) -> None:
    db, late_ms = f"tail-{gap_s}", list[float]()

    async def write(number: int) -> None:
        await asyncio.sleep(1 + number * gap_s)
        await Connection(0).sql(db, f"INSERT INTO t VALUES ({time.time()})")

    async def read(connection: Connection) -> None:
        txid = "0"
        while len(late_ms) < count:
            head, rows = await connection.sql(db, f"SELECT x FROM t WHERE rowid > {len(late_ms)}", headers=f"Roost-After-Txid: {txid}\r\n")
            late_ms.extend((time.time() - row[0]["value"]) * 1000 for row in rows)
            txid = re.findall(rb"roost-txid: (\d+)", head)[0].decode()

    await Connection(0).sql(db, "CREATE TABLE t(x)")
    await asyncio.gather(read(Connection(1)), *map(write, range(count)))
    print(f"a tail of {1 / gap_s:.0f} rows a second, from the sending of each write: {spread(late_ms)}", flush=True)


async def main() -> None:
    await tail(0.25, 100)
    await tail(0.02, 500)
    steady = RATE * SECONDS
    await set_all((f"future{n}", time.time() + 3e7) for n in range(FUTURE))
    start = time.time() + (steady + AT_ONCE) / SET_PER_S + ASLEEP_AFTER_S
    burst = start + SECONDS + 15
    await set_all((f"steady{n}", start + n / RATE) for n in range(steady))
    await set_all((f"burst{n}", burst) for n in range(AT_ONCE))
    await asyncio.sleep(start - 15 - time.time())
    print(f"{total('roost_databases'):.0f} databases are awake", flush=True)
    wakes, reads = total("roost_wake_seconds_count"), total(READS)
    assert (await Connection(0).post("/due?wait=10s"))[2] == {"due": []}
    wakes, reads = total("roost_wake_seconds_count") - wakes, total(READS) - reads
    print(f"asking for 10 s with none due woke {wakes:.0f}, and the whole fleet made {reads:.0f} reads", flush=True)
    await work_off("steady", steady)
    await work_off("burst", AT_ONCE)


asyncio.run(main())
