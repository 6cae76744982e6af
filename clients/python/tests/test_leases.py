"""Leases and fences, as any program may use them."""

import time
from typing import Any

import pytest
from proxy import LOST_REPLY, Proxy

import roost

INSERT = "INSERT INTO t VALUES (?)"


def wait_for_lapse(db: roost.Database) -> None:
    while db.lease_state("job") != "lapsed":
        time.sleep(0.02)


def test_a_lease_has_one_holder_until_it_is_released(db: roost.Database) -> None:
    assert db.lease_state("job") == "free"
    fence = db.take_lease("job")
    with pytest.raises(roost.Conflict, match="LEASE_HELD"):
        db.take_lease("job")
    db.renew_lease("job", fence)
    db.fenced(fence).execute(INSERT, [1])
    assert db.lease_state("job") == "held"
    db.release_lease("job", fence)
    assert db.take_lease("job") != fence


def test_a_later_lease_fences_every_kind_of_write(db: roost.Database) -> None:
    fence = db.take_lease("job", ttl_s=0.05)
    wait_for_lapse(db)
    db.take_lease("job")
    late = db.fenced(fence)

    def in_a_transaction() -> None:
        with late.transaction() as transaction:
            transaction.execute(INSERT, [1])

    for write in (
        lambda: late.execute(INSERT, [1]),
        lambda: late.batch([(INSERT, [1])]),
        in_a_transaction,
        lambda: db.renew_lease("job", fence),
    ):
        with pytest.raises(roost.Conflict, match="FENCED"):
            write()
    with pytest.raises(roost.NotExecuted):
        late.delete()
    assert db.execute("SELECT * FROM t").rows == []


def test_a_grant_whose_reply_is_lost_is_not_refused_as_another_workers(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    proxy.faults = [LOST_REPLY]
    db.fenced(proxied.database(db.name).take_lease("job")).execute(INSERT, [1])
    assert len(proxy.seen) == 2


def test_a_block_releases_its_lease_though_it_raises(db: roost.Database) -> None:
    def work() -> None:
        with db.lease("job") as fenced:
            fenced.execute(INSERT, [1])
            raise LookupError

    with pytest.raises(LookupError):
        work()
    assert db.lease_state("job") == "free"


async def test_a_block_keeps_its_lease_while_the_event_loop_is_blocked(
    async_client: roost.AsyncClient, db: roost.Database
) -> None:
    database = async_client.database(db.name)
    async with database.lease("job", ttl_s=2) as fenced:
        time.sleep(2.5)
        # The loop stays blocked, so only a thread can have renewed it.
        assert any(db.lease_state("job") == "held" for _ in range(10_000))
        await fenced.execute(INSERT, [1])
    assert await database.lease_state("job") == "free"
    await database.release_lease("job", await database.take_lease("job"))


def test_a_renewal_leaves_time_to_try_again_within_its_lease(db: roost.Database) -> None:
    plan: Any = db._operations.renew_lease("job", db.take_lease("job"), 6)
    assert next(plan).wait_s <= 1


def test_a_fenced_handle_takes_no_second_fence(db: roost.Database) -> None:
    with db.lease("payroll") as fenced:
        with pytest.raises(ValueError, match="only one fence"), fenced.lease("ledger"):
            pass
        with pytest.raises(ValueError, match="only one fence"):
            fenced.fenced(db.take_lease("ledger"))
