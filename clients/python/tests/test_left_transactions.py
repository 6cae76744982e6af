"""A bad statement fails alone, and a block leaves no transaction open on the node."""

import asyncio
import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import anyio
import httpx
import proxy as faults
import pytest
from proxy import Fault, Proxy

import roost
from roost.testing import LocalFleet

INSERT = "INSERT INTO t VALUES (random())"
COUNT = "SELECT count(*) FROM t"


def assert_closed(proxy: Proxy, fleet: LocalFleet, db: roost.Database) -> None:
    last = json.loads(proxy.seen[-1].body)
    assert last["requests"] == [{"type": "close"}]
    # If the stream were still open, this would commit it.
    last["requests"] = [{"type": "execute", "stmt": {"sql": "COMMIT"}}]
    httpx.post(f"{fleet.urls[0]}/db/{db.name}/v3/pipeline", json=last, timeout=60)
    assert db.execute(COUNT).rows == [(0,)]


@pytest.mark.parametrize(
    ("sql", "args"),
    [
        ("INSERT INTO t VALUES (?)", ["cut \ud83d"]),
        ("INSERT INTO t VALUES ('cut \ud83d')", []),
        ("INSERT INTO t VALUES (?)", [2**63]),
        ("INSERT INTO t VALUES (?)", [-(2**63) - 1]),
        ("INSERT INTO t VALUES (:a)", {b"a": 1}),
    ],
    ids=["half an emoji", "the same in SQL", "too large", "too small", "a name of bytes"],
)
def test_a_bad_argument_fails_only_its_statement(db: roost.Database, sql: str, args: Any) -> None:
    with db.transaction() as transaction:
        transaction.execute(INSERT)
        with pytest.raises((ValueError, TypeError, roost.Rejected)):
            transaction.execute(sql, args)
        transaction.execute(INSERT)
    assert db.execute(COUNT).rows == [(2,)]


def test_so_does_a_refusal_of_its_bytes(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    with proxied.database(db.name).transaction() as transaction:
        transaction.execute(INSERT)
        proxy.faults = [Fault(status=413, code="BODY_TOO_LARGE")]
        with pytest.raises(roost.Rejected):
            transaction.execute(INSERT)
    assert db.execute(COUNT).rows == [(1,)]


@pytest.mark.parametrize(
    ("spoilt", "statement"),
    [
        ([faults.EXPIRED], INSERT),
        ([faults.LOST_REPLY, faults.EXPIRED], INSERT),
        ([faults.FORBIDDEN], None),
    ],
    ids=["a refused statement", "an unanswered statement", "a refused COMMIT"],
)
def test_a_failed_request_leaves_no_transaction_open(
    proxied: roost.Client,
    proxy: Proxy,
    fleet: LocalFleet,
    db: roost.Database,
    spoilt: list[Fault],
    statement: str | None,
) -> None:
    def work() -> None:
        with proxied.database(db.name).transaction() as transaction:
            transaction.execute(INSERT)
            proxy.faults = [*spoilt]
            if statement:
                with contextlib.suppress(roost.Error):
                    transaction.execute(statement)

    with pytest.raises(roost.NotExecuted):
        work()
    assert_closed(proxy, fleet, db)


@pytest.mark.parametrize("is_in_a_statement", [True, False])
async def test_nor_does_a_cancellation_that_also_stops_every_later_await(
    proxy: Proxy, fleet: LocalFleet, db: roost.Database, is_in_a_statement: bool
) -> None:
    loop, has_left = asyncio.get_running_loop(), threading.Event()

    def cancel_before_the_reply() -> None:
        proxy.after_each = lambda: None
        loop.call_soon_threadsafe(scope.cancel)
        has_left.wait(60)

    async with roost.AsyncClient(proxy.url) as client:
        with anyio.CancelScope() as scope:
            async with client.database(db.name).transaction() as transaction:
                await transaction.execute(INSERT)
                if is_in_a_statement:
                    proxy.after_each = cancel_before_the_reply
                    await transaction.execute(INSERT)
                scope.cancel()
                await asyncio.sleep(60)
        has_left.set()
        await asyncio.gather(*client._left_running)
    assert_closed(proxy, fleet, db)


def test_a_statement_that_is_encoded_while_another_is_out_stays_in_the_transaction(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    is_out, is_encoding = threading.Event(), threading.Event()

    class SlowToEncode(list[int]):
        def __iter__(self) -> Any:
            is_encoding.set()
            first.result(60)
            return super().__iter__()

    def hold_the_reply() -> None:
        is_out.set()
        is_encoding.wait(60)

    with (
        contextlib.suppress(LookupError),
        proxied.database(db.name).transaction() as transaction,
        ThreadPoolExecutor() as pool,
    ):
        proxy.after_each = hold_the_reply
        first = pool.submit(transaction.execute, INSERT)
        assert is_out.wait(60)
        transaction.execute("INSERT INTO t VALUES (?)", SlowToEncode([1]))
        raise LookupError
    assert db.execute(COUNT).rows == [(0,)]
