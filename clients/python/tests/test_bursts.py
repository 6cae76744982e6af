"""Calls wait their turn in the client, and that wait is no part of their deadline."""

import asyncio
import resource
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

import roost
from roost._http import blocking
from roost.testing import LocalFleet


@pytest.fixture
def few_descriptors(fleet: LocalFleet) -> Iterator[None]:
    before = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, before[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, before)


async def deleted(_: web.BaseRequest) -> web.Response:
    return web.json_response({"name": "a"})


async def test_a_burst_that_takes_longer_than_the_deadline_is_all_answered(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The clocks all but stand unless a token is signed, so the machine's speed is no matter."""
    signing_s, began = 0.0, time.perf_counter()
    for name in ("monotonic", "time"):

        def clock(start: float = getattr(time, name)()) -> float:
            return start + signing_s + (time.perf_counter() - began) / 100

        monkeypatch.setattr(time, name, clock)

    def sign_a_token() -> str:
        nonlocal signing_s
        signing_s += 0.02
        return "token"

    async with (
        RawTestServer(deleted) as node,
        roost.AsyncClient(str(node.make_url("")), token=sign_a_token, deadline_s=5) as client,
    ):
        assert all(await asyncio.gather(*(client.database("a").delete() for _ in range(3000))))


async def test_slow_calls_begin_a_few_at_a_time_and_leave_the_event_loop_its_turns() -> None:
    turns, signed_in = 0, Counter[int]()

    def sign_a_token() -> str:
        time.sleep(0.002)
        signed_in[turns] += 1
        return "token"

    async with (
        RawTestServer(deleted) as node,
        roost.AsyncClient(str(node.make_url("")), token=sign_a_token) as client,
    ):
        await client.database("a").delete()
        burst = asyncio.gather(*(client.database("a").delete() for _ in range(300)))
        while not burst.done():
            turns += 1
            await asyncio.sleep(0)
    assert max(signed_in.values()) <= 8


async def test_calls_that_wait_for_their_node_keep_no_other_from_beginning(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    # A fork then has one long attempt, so no retry can stand in for a call that has not begun.
    monkeypatch.setattr("roost._operations.HOLD_PATIENCE_S", 120)
    arrivals = asyncio.Barrier(300)

    async def once_all_have_come(request: web.BaseRequest) -> web.Response:
        if request.method == "POST":
            await arrivals.wait()
        return await deleted(request)

    async with (
        RawTestServer(once_all_have_come) as node,
        roost.AsyncClient(str(node.make_url(""))) as client,
    ):
        await asyncio.gather(*(client.database("a").fork("b") for _ in range(300)))


@pytest.mark.usefixtures("few_descriptors")
async def test_a_transaction_goes_on_while_the_calls_that_wait_for_it_fill_the_client(
    async_client: roost.AsyncClient, db: roost.Database
) -> None:
    shared = async_client.database(db.name)
    before = db.execute("SELECT 1").txid
    assert before is not None
    async with shared.transaction() as transaction:
        waits = asyncio.gather(*(shared.wait_for_change(before, timeout_s=60) for _ in range(200)))
        await asyncio.sleep(1)
        await transaction.execute("INSERT INTO t VALUES (1)")
    assert {found and found.txid for found in await waits} == {transaction.txid}


@pytest.mark.usefixtures("few_descriptors")
async def test_more_threads_than_descriptors_are_all_answered_and_leave_some_free(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    # Each has one connection. The server would also count attempts that the client has given up.
    connections, exchange = set[object](), blocking._exchange

    def counted(connection: Any, send: Any) -> Any:
        connections.add(connection)
        return exchange(connection, send)

    async def slowly(request: web.BaseRequest) -> web.Response:
        await asyncio.sleep(1)
        return await deleted(request)

    monkeypatch.setattr(blocking, "_exchange", counted)
    # The server is in this process, and needs as many descriptors as the client.
    async with RawTestServer(slowly) as node:
        with roost.Client(str(node.make_url(""))) as client, ThreadPoolExecutor(400) as threads:
            client.close()  # The client has now taken its limit.
            resource.setrlimit(
                resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
            )
            calls = [threads.submit(client.database("a").delete) for _ in range(400)]
            assert all(await asyncio.gather(*map(asyncio.wrap_future, calls)))
    assert 0 < len(connections) <= 128
