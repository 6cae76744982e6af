"""Real nodes are killed and frozen under load."""

import asyncio
import contextlib
import os
import signal

import pytest
from conversation import agent, question, thread

import roost
from roost.langgraph import RoostSaver
from roost.testing import LocalFleet

WRITERS, WRITES_AFTER_FAULT = 8, 20


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
async def test_every_write_applies_once_when_the_node_in_use_fails(
    own_fleet: LocalFleet, harm: signal.Signals
) -> None:
    with roost.Client(own_fleet.urls) as client:
        client.database("a").execute("CREATE TABLE t (writer, n)")
        owner = own_fleet.owner(client.database("a"))
    busy, harmed = asyncio.Event(), asyncio.Event()

    async def write(writer: int) -> int:
        async with roost.AsyncClient(own_fleet.urls) as client:
            # Some talk to the owner itself, and the others through its peers.
            client._fleet._preferred = writer % len(own_fleet.urls)
            done, left = 0, WRITES_AFTER_FAULT
            while left:
                insert = ("INSERT INTO t VALUES (?, ?)", [writer, done])
                count = ("SELECT count(*) FROM t WHERE writer = ?", [writer])
                _, counted = await client.database("a").batch([insert, count])
                done, left = done + 1, left - harmed.is_set()
                assert counted.rows == [(done,)]
                if done == 10:
                    busy.set()
            return done

    writers = asyncio.gather(*map(write, range(WRITERS)))
    writers.add_done_callback(lambda _: busy.set())
    await busy.wait()
    os.kill(owner.pid, harm)
    harmed.set()
    try:
        counts = await writers
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(owner.pid, signal.SIGCONT)
    with roost.Client(own_fleet.urls) as client:
        rows = client.database("a", strict=True).execute("SELECT * FROM t ORDER BY 1, 2").rows
    assert rows == [(writer, n) for writer, count in enumerate(counts) for n in range(count)]


def test_a_transaction_dies_with_its_owner_and_says_so(own_fleet: LocalFleet) -> None:
    with roost.Client(own_fleet.urls) as client:
        db = client.database("a")
        db.execute("CREATE TABLE t (n)")

        def insert(kill: bool) -> None:
            with db.transaction() as transaction:
                transaction.execute("INSERT INTO t VALUES (1)")
                if kill:
                    own_fleet.owner(db).kill()

        with pytest.raises(roost.TransactionLost):
            insert(kill=True)
        insert(kill=False)
        assert db.execute("SELECT n FROM t").rows == [(1,)]


def test_an_error_leaves_a_provisional_transaction_only_if_its_reads_stand(
    own_fleet: LocalFleet,
) -> None:
    with roost.Client(own_fleet.urls) as client:
        db = client.database("a", reads="provisional")
        db.execute("CREATE TABLE t (n)")

        def refuse(kill: bool) -> None:
            with db.transaction() as transaction:
                rows = transaction.execute("SELECT n FROM t").rows
                if kill:
                    own_fleet.owner(db).kill()
                raise LookupError(rows)

        with pytest.raises(LookupError):
            refuse(kill=False)
        with pytest.raises(roost.TransactionLost) as lost:
            refuse(kill=True)
        assert isinstance(lost.value.__cause__, LookupError)


async def test_many_agents_lose_nothing_when_a_node_is_killed(own_fleet: LocalFleet) -> None:
    async with roost.AsyncClient(own_fleet.urls) as client:
        graph = agent().compile(RoostSaver(client))

        async def converse(number: int) -> None:
            config = thread(str(number))
            before: list[object] = []
            for turn in range(4):
                if (number, turn) == (0, 1):
                    own_fleet.nodes[client._fleet._preferred].kill()
                now = (await graph.ainvoke(question(), config, durability="sync"))["messages"]
                assert now[:-4] == before
                before = now
            kept = await agent().compile(RoostSaver(client)).aget_state(config)
            assert kept.values["messages"] == before

        await asyncio.gather(*map(converse, range(12)))
