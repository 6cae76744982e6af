"""Tails, changes and timers, on real nodes."""

import asyncio
import itertools
import math
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from proxy import Proxy

import roost
from roost.testing import LocalFleet

WORDS = "CREATE TABLE IF NOT EXISTS words (id INTEGER PRIMARY KEY, word)"
LATER = "SELECT id, word FROM words WHERE id > ? ORDER BY id"
TIMERS = """CREATE TABLE IF NOT EXISTS roost_timers
  (name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)"""
DONE = "DELETE FROM roost_timers WHERE name = ?"


def say(db: roost.Database, *words: roost.Value) -> int | None:
    inserts = [("INSERT INTO words (word) VALUES (?)", [it]) for it in words]
    return db.batch([WORDS, *inserts])[0].txid


def test_a_tail_starts_before_its_database_and_costs_one_request_for_each_commit(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    db, tail = client.database(name), proxied.database(name).tail(LATER)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(next, tail)
        db.execute("CREATE TABLE other (x)")
        say(db, "a")
        assert first.result() == (1, "a")
    proxy.seen.clear()
    for number, word in enumerate("bcd", 2):
        say(db, word)
        assert next(tail) == (number, word)
    assert len(proxy.seen) == 3


@pytest.mark.parametrize("limit", ["", " LIMIT 700;"])
async def test_rows_beyond_a_page_need_no_later_commit(
    async_client: roost.AsyncClient, client: roost.Client, name: str, limit: str
) -> None:
    say(client.database(name), *range(2500))
    tail = async_client.database(name).tail(LATER + limit, after=100)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("roost._feeds.WAIT_STEP_S", 300)
        async with asyncio.timeout(200):
            assert [(await anext(tail))[0] for _ in range(2400)] == [*range(101, 2501)]


def test_a_tail_refuses_sql_that_it_cannot_follow(client: roost.Client, name: str) -> None:
    say(db := client.database(name), "a")
    with pytest.raises(roost.SqlError, match="no such column"):
        next(db.tail("SELECT nothing_here FROM words WHERE id > ?"))
    say(db, "b")
    with pytest.raises(ValueError, match="first column"):
        next(db.tail("SELECT 0 FROM words WHERE id > ?"))


def test_a_tail_carries_on_through_its_owners_death(own_fleet: LocalFleet, name: str) -> None:
    with roost.Client(own_fleet.urls) as client, ThreadPoolExecutor() as pool:
        say(db := client.database(name), "a")
        tail = db.tail(LATER)
        assert next(tail) == (1, "a")
        rest = pool.submit(lambda: [*itertools.islice(tail, 2)])
        own_fleet.owner(db).kill()
        say(db, "b", "c")
        assert rest.result() == [(2, "b"), (3, "c")]


def set_timer(db: roost.Database, name: str, payload: roost.Value, due_ms: int = 0) -> None:
    db.batch([TIMERS, ("REPLACE INTO roost_timers VALUES (?, ?, ?)", [name, due_ms, payload])])


def test_a_feed_that_starts_at_any_changes_cursor_misses_nothing(
    client: roost.Client, name: str
) -> None:
    changes = client.changes(name)
    txids = {f"{name}.{it}": say(client.database(f"{name}.{it}"), it) or 0 for it in "abc"}

    def until_all(feed: Iterator[roost.Change], wanted: dict[str, int]) -> list[roost.Change]:
        seen, left = [], {**wanted}
        while left:
            seen.append(change := next(feed))
            if change.txid >= left.get(change.db, math.inf):
                del left[change.db]
        return seen

    seen = until_all(changes, txids)
    for at, change in enumerate(seen[:-1]):
        until_all(client.changes(name, change.cursor), {it.db: it.txid for it in seen[at + 1 :]})
    client.database(f"{name}.a").delete()
    assert next(it for it in changes if it.deleted).db == f"{name}.a"


async def test_a_timer_has_its_payload_and_only_its_fence_finishes_it(
    async_client: roost.AsyncClient, client: roost.Client, name: str
) -> None:
    payloads: dict[str, roost.Value] = {"a": None, "b": 2**60, "c": 1.5, "d": "é", "e": b"\0\xff"}
    for key, payload in payloads.items():
        set_timer(client.database(name), key, payload)
    timers = async_client.due(name, ttl_s=600)
    found = dict[str, roost.Due]()
    while len(found) < len(payloads):
        due = await anext(timers)
        found[due.name] = due
    assert {key: it.payload for key, it in found.items()} == payloads
    assert (found["a"].db, found["a"].due_ms, found["a"].is_lease) == (name, 0, False)
    set_timer(client.database(name), "a", "anew", 2**50)
    client.database(name).fenced(found["b"].fence).execute(DONE, ["b"])
    with pytest.raises(roost.Conflict, match="FENCED"):
        client.database(name).fenced(found["a"].fence).execute(DONE, ["a"])


def test_timers_and_changes_carry_on_through_a_death(own_fleet: LocalFleet, name: str) -> None:
    with roost.Client(own_fleet.urls) as client, ThreadPoolExecutor() as pool:
        txid = say(db := client.database(name), "a") or 0
        later = (it for it in client.changes(name) if it.txid > txid)
        change, due = pool.submit(next, later), pool.submit(next, client.due(name))
        own_fleet.owner(db).kill()
        set_timer(db, "soon", None)
        assert (change.result().db, due.result().name) == (name, "soon")


def test_a_bad_cursor_is_refused(client: roost.Client, name: str) -> None:
    with pytest.raises(roost.Rejected):
        next(client.changes(name, "no cursor"))
