"""While an `AsyncClient` has many idle waits, its writes wait for about a minute on a healthy fleet.

Trigger: no fault. 1,200 `wait_for_change` calls, as a server has with one for each open page, in a process with the usual limit of 1,024 descriptors.
Promise: N61, "further calls wait"; D89; N22, a tenant can have 16,384 waits.
Cause: waits hold all the client's connections for 20 s at a time. A write queues behind the others (_http/queue.py).
Needs `pip install ./clients/python`. `--control` raises the limit to 4,096 descriptors, so that no call waits for a connection.
"""
from fleet import *
import asyncio, resource, roost

fleet = Fleet(nodes=1)
fleet.sql(0, "watched", "CREATE TABLE t(x)")
resource.setrlimit(resource.RLIMIT_NOFILE, (4096 if "--control" in sys.argv else 1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))


async def write_beside_waits():
    async with roost.AsyncClient(f"http://127.0.0.1:{fleet.ports[0]}") as client:
        waits = [asyncio.create_task(client.database("watched").wait_for_change(1, 300)) for _ in range(1200)]
        await asyncio.sleep(2)
        began, told = time.time(), "success"
        try:
            await client.database("other").execute("CREATE TABLE t(x)")
        except roost.Error as error:
            told = f"{type(error).__name__} {error.code}"
        seconds = time.time() - began
        for wait in waits:
            wait.cancel()
        await asyncio.gather(*waits, return_exceptions=True)
        return told, seconds


told, seconds = asyncio.run(write_beside_waits())
verdict(told == "success" and seconds < 20, f"a write to another database ended with {told} after {seconds:.0f} s")
