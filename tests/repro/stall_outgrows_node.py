"""A stall of the bucket takes a node past `--memory-mb`, and it refuses requests long afterwards.

One node of 512 MiB gets 1,200 requests a second over HTTP/1.1, on 2,500 small databases. Half insert 2 KB, and half read 20 rows.
No client retries. The bucket stalls once, for 10 s. Each request that waits keeps a connection of 22 KiB, for which nobody was charged.
"""
from fleet import *
from crowd import asyncio, create, send, sql
import collections, random, uuid

RATE, MEMORY_MB, DATABASES, STALL_S = 1200, 512, 2500, 0 if "--control" in sys.argv else 10
STALL_AT_S, JUDGED_FROM_S, END_S = 10, 40, 45
fleet = Fleet("--latency", "cloud")
fleet.start(0, "--memory-mb", MEMORY_MB)
port, late = fleet.ports[0], collections.Counter()


async def request(n: int) -> None:
    db = f"d{random.randrange(DATABASES)}"
    if n % 2:
        status = await sql(port, db, "INSERT INTO t VALUES(randomblob(2000))", headers={"Idempotency-Key": uuid.uuid4().hex})
    else:
        status = await sql(port, db, "SELECT x FROM t ORDER BY rowid DESC LIMIT 20")
    late[status] += n >= JUDGED_FROM_S * RATE


async def stall() -> None:
    await asyncio.sleep(STALL_AT_S)
    _, fault = await send(fleet.bucket_port, "POST", "/_control", json.dumps({"inject": {"callers": "all", "fault": "stall"}}).encode())
    await asyncio.sleep(STALL_S)
    await send(fleet.bucket_port, "POST", "/_control", json.dumps({"lift": fault}).encode())


async def main() -> None:
    await create(port, [f"d{n}" for n in range(DATABASES)], "CREATE TABLE t(x)", f"INSERT INTO t {rows(10, 2000)}")
    began = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(stall())
        for n in range(END_S * RATE):
            tasks.create_task(request(n))
            await asyncio.sleep(began + n / RATE - time.monotonic())
            if n % RATE == 0 and fleet.peak_mb(0) > MEMORY_MB:
                break

asyncio.run(main())
refused, peak = late.total() - late[200], fleet.peak_mb(0)
verdict(not refused and peak <= MEMORY_MB, f"peak {peak} MiB of {MEMORY_MB}; {refused} requests were refused over 20 s after the stall")
