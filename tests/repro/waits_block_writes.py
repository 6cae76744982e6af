"""Idle waits for a change keep out the write that would end them.

No fault. 6,000 clients wait on one database through three nodes of 512 MiB, well within the documented 16,384 through a node.
Each wait was charged as a request of that database, so they filled its share, and every write to it got 429.
"""
from fleet import *
from crowd import asyncio, create, send, sql

WAITS = 100 if "--control" in sys.argv else 6000
fleet = Fleet("--latency", "cloud")
for i in range(3):
    fleet.start(i, "--memory-mb", 512)


async def wait(port: int, txid: int) -> tuple[int, dict]:
    while (reply := await send(port, "GET", f"/db/doc?after_txid={txid}&wait=300s"))[0] == 429:
        await asyncio.sleep(1)
    return reply


async def main() -> tuple[int, int]:
    await create(fleet.ports[0], ["doc"], "CREATE TABLE t(x)")
    txid = (await send(fleet.ports[0], "GET", "/db/doc"))[1]["txid"]
    waits = []
    for n in range(WAITS):
        waits.append(asyncio.create_task(wait(fleet.ports[n % 3], txid)))
        await asyncio.sleep(0.02 * (n % 20 == 0))
    await asyncio.sleep(2)
    if (status := await sql(fleet.ports[0], "doc", "INSERT INTO t VALUES(1)")) != 200:
        return status, 0
    return status, sum(status == 200 and found["txid"] > txid for status, found in await asyncio.gather(*waits))

status, told = asyncio.run(main())
verdict(status == 200 and told == WAITS, f"the write got {status}, and {told} of {WAITS} waits were told of it")
