"""Idle waits for a change get small writes to other databases refused.

No fault. One node of 256 MiB has 3,500 waits on 2,000 databases, each sent again 1 to 3 s after a refusal. Their token names no tenant,
so each database is its own. A calm tenant sends five small writes a second to databases that nobody waits on.
With `one-tenant` the waits are all one tenant's, which sends such writes too.
"""
from fleet import *
from crowd import asyncio, create, send, sql
import collections, random

WAITS, DATABASES, SECONDS = 100 if "--control" in sys.argv else 3500, 2000, 20
ONE_TENANT = "one-tenant" in sys.argv
fleet = Fleet("--latency", "cloud")
token = lambda *words: subprocess.run([BIN / "roost", "token", *words], cwd=fleet.dir, capture_output=True, text=True, check=True).stdout.strip()
token("keygen")
bearer = lambda *flags: {"Authorization": "Bearer " + token("create", *flags)}
CROWD = bearer("--prefix", "a.", "--tenant", "a") if ONE_TENANT else bearer("--admin")
WRITERS = {"b.": bearer("--prefix", "b.", "--tenant", "b")} | ({"a.w": CROWD} if ONE_TENANT else {})
fleet.start(0, "--memory-mb", 256, "--keys", fleet.dir / "roost.pub")
port, refused_waits = fleet.ports[0], collections.Counter()


async def wait(n: int) -> None:
    await asyncio.sleep(n / WAITS * 5)
    while True:
        refused_waits[(await send(port, "GET", f"/db/a.{n % DATABASES}?after_txid=1&wait=300s", headers=CROWD))[0]] += 1
        await asyncio.sleep(random.uniform(1, 3))


async def write_for(seconds: int) -> collections.Counter:
    writes = []
    for n in range(5 * seconds):
        for prefix, headers in WRITERS.items():
            writes.append(asyncio.create_task(sql(port, f"{prefix}{n % 5}", "CREATE TABLE IF NOT EXISTS t(x)", "INSERT INTO t VALUES(1)", headers=headers)))
        await asyncio.sleep(0.2)
    return collections.Counter(await asyncio.gather(*writes))


async def main() -> collections.Counter:
    await create(port, [f"a.{n}" for n in range(DATABASES)], "CREATE TABLE IF NOT EXISTS t(x)", headers=CROWD)
    assert set(await write_for(2)) == {200}, "writes are refused before there is any wait"
    waits = [asyncio.create_task(wait(n)) for n in range(WAITS)]
    statuses = await write_for(SECONDS)
    assert not any(wait.done() for wait in waits) and not refused_waits[200], "the waits are not idle"
    return statuses

statuses = asyncio.run(main())
verdict(set(statuses) == {200}, f"the writes got {dict(statuses)}; waits that ended: {dict(refused_waits)}; peak {fleet.peak_mb(0)} MiB")
