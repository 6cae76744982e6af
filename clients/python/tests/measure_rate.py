"""Prints the commits a second of this client and of plain aiohttp, timed alternately.

python tests/measure_rate.py [none|cloud] [CALLS_AT_ONCE]
"""

import asyncio
import sys
import time
import uuid
from collections.abc import Awaitable, Callable

import aiohttp

import roost
from roost.testing import local_fleet

DATABASES = 100
RUN_S = 5
INSERT = "INSERT INTO t VALUES (?)"


async def timed(commit: Callable[[str], Awaitable[object]], at_once: int) -> tuple[int, str]:
    async def caller(name: str) -> int:
        count = 0
        while time.monotonic() < began + RUN_S:
            await commit(name)
            count += 1
        return count

    began, cpu = time.monotonic(), time.process_time()
    total = sum(await asyncio.gather(*(caller(f"d{n % DATABASES}") for n in range(at_once))))
    rate, cost = total / (time.monotonic() - began), (time.process_time() - cpu) / total
    return total, f"{rate:6.0f} commits/s, {cost * 1e6:5.0f} µs of CPU each"


async def compare(url: str, at_once: int) -> None:
    async def plain(name: str) -> None:
        statement = {"sql": INSERT, "args": [{"type": "text", "value": uuid.uuid4().hex}]}
        body = {"requests": [{"type": "execute", "stmt": statement}, {"type": "close"}]}
        key = {"Idempotency-Key": uuid.uuid4().hex}
        async with session.post(f"{url}/db/{name}/v3/pipeline", json=body, headers=key) as reply:
            assert (await reply.json())["results"][0]["type"] == "ok"

    async def ours(name: str) -> None:
        await client.database(name).execute(INSERT, [uuid.uuid4().hex])

    unlimited = aiohttp.TCPConnector(limit=0)
    async with (
        roost.AsyncClient(url) as client,
        aiohttp.ClientSession(connector=unlimited) as session,
    ):
        databases = [client.database(f"d{number}") for number in range(DATABASES)]
        await asyncio.gather(*(db.execute("CREATE TABLE t (x)") for db in databases))
        committed = 0
        for commit in [plain, ours] * 3:
            total, words = await timed(commit, at_once)
            committed += total
            print(f"{commit.__name__:5} {words}")
        counts = [(await db.execute("SELECT count(*) FROM t")).rows[0][0] for db in databases]
        assert sum(counts) == committed


if __name__ == "__main__":
    latency = sys.argv[1] if len(sys.argv) > 1 else "cloud"
    with local_fleet("--nodes=1", f"--latency={latency}") as fleet:
        asyncio.run(compare(fleet.urls[0], int(sys.argv[2]) if len(sys.argv) > 2 else 1000))
