"""A call whose outcome is unknown can be settled, and no clock of the client's dates a call."""

import time

import httpx
import proxy as faults
import pytest
from proxy import Fault, Proxy

import roost
from roost.testing import LocalFleet

INSERT = "INSERT INTO t VALUES (1)"
COUNT = "SELECT count(*) FROM t"


def in_doubt(db: roost.Database, proxy: Proxy, fault: Fault, sql: str) -> roost.OutcomeUnknown:
    proxy.faults = [fault, faults.EXPIRED]
    with pytest.raises(roost.OutcomeUnknown) as raised:
        db.batch([sql])
    return raised.value


def test_a_call_whose_reply_was_lost_is_settled_as_it_ended(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    doubt = in_doubt(proxied.database(db.name), proxy, faults.LOST_REPLY, INSERT)
    proxy.faults = [faults.EXPIRED]
    with pytest.raises(roost.OutcomeUnknown):
        proxied.settle(doubt)
    assert proxied.settle(doubt)
    doubt = in_doubt(proxied.database(db.name), proxy, faults.LOST_REPLY, "DELETE FROM missing")
    with pytest.raises(roost.SqlError, match="no such table"):
        proxied.settle(doubt)
    assert db.execute(COUNT).rows == [(1,)]


def test_a_call_that_is_settled_as_not_applied_never_applies(
    proxied: roost.Client, proxy: Proxy, fleet: LocalFleet, db: roost.Database
) -> None:
    assert not proxied.settle(
        in_doubt(proxied.database(db.name), proxy, faults.LOST_REQUEST, INSERT)
    )
    held, url = proxy.seen[0], f"{fleet.urls[0]}/db/{db.name}/v3/pipeline"
    assert httpx.post(url, headers=held.headers, content=held.body).json()["code"] == "CANCELLED"
    assert db.execute(COUNT).rows == [(0,)]


def test_a_fork_is_settled_at_its_copy(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    proxy.faults = [faults.LOST_REPLY, faults.EXPIRED]
    with pytest.raises(roost.OutcomeUnknown) as raised:
        proxied.database(db.name).fork(f"{db.name}-copy")
    assert proxied.settle(raised.value)


@pytest.mark.parametrize("lead_s", [-3600, 300, 3600])
def test_every_copy_is_dated_by_a_nodes_clock(
    proxy: Proxy, db: roost.Database, monkeypatch: pytest.MonkeyPatch, lead_s: int
) -> None:
    clock = time.time
    monkeypatch.setattr(time, "time", lambda: clock() + lead_s)
    with roost.Client(proxy.url) as client:
        client.database(db.name).execute(INSERT)
    [copy] = proxy.seen
    assert 400 < int(copy.headers["Roost-Not-After"]) - clock() <= 481


def test_a_node_refuses_a_date_that_a_key_would_not_last_until(
    fleet: LocalFleet, db: roost.Database
) -> None:
    headers = {"Idempotency-Key": "k", "Roost-Not-After": str(round(time.time()) + 700)}
    reply = httpx.post(f"{fleet.urls[0]}/db/{db.name}/settle", headers=headers)
    assert (reply.status_code, reply.json()["code"]) == (412, "TOO_LATE")
    del headers["Roost-Not-After"]
    assert httpx.post(f"{fleet.urls[0]}/db/{db.name}/settle", headers=headers).status_code == 400
