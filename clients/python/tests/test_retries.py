"""Each error says no more than is known, and a repeat applies nothing."""

import asyncio
import dataclasses
import os
import time
from collections.abc import Callable
from pathlib import Path

import httpx
import proxy as faults
import pytest
from proxy import Fault, Proxy

import roost
from roost.testing import LocalFleet

INSERT = "INSERT INTO t VALUES (random())"
COUNT = "SELECT count(*) FROM t"


@pytest.mark.parametrize(
    "fault",
    ["LOST_REQUEST", "LOST_REPLY", "HALF_A_REPLY", "UNKNOWN", "BAD_GATEWAY", "RETRY", "OVERLOADED"],
)
def test_a_write_is_repeated_exactly_and_applies_once(
    proxied: roost.Client, proxy: Proxy, db: roost.Database, fault: str
) -> None:
    proxy.faults = [getattr(faults, fault)] * 2
    returned = proxied.database(db.name).execute(f"{INSERT} RETURNING n")
    assert db.execute("SELECT n FROM t").rows == returned.rows
    assert len(proxy.seen) == 3
    assert len({(seen.headers["Idempotency-Key"], seen.body) for seen in proxy.seen}) == 1


def direct(*refusals: Fault) -> list[Fault]:
    return [dataclasses.replace(it, passes_for_a_node=True) for it in refusals]


@pytest.mark.parametrize(
    ("spoilt", "expected"),
    [
        (direct(faults.RETRY) * 99, roost.NotExecuted),
        (direct(faults.RETRY, faults.EXPIRED), roost.Rejected),
        ([faults.LOST_REPLY, *direct(faults.RETRY) * 99], roost.OutcomeUnknown),
        ([faults.LOST_REPLY, *direct(faults.EXPIRED)], roost.OutcomeUnknown),
        ([faults.RETRY, Fault(status=403, code="STORAGE_QUOTA_EXCEEDED")], roost.QuotaExceeded),
        ([faults.RETRY, Fault(status=403, code="FORBIDDEN")], roost.Rejected),
        ([faults.LOST_REPLY, *[faults.RETRY] * 99], roost.OutcomeUnknown),
        ([faults.LOST_REPLY, faults.EXPIRED], roost.OutcomeUnknown),
        ([faults.LOST_REPLY, faults.KEYS_LOST], roost.OutcomeUnknown),
        ([faults.BAD_GATEWAY] * 99, roost.OutcomeUnknown),
        ([faults.PROXY_TIMEOUT] * 99, roost.OutcomeUnknown),
    ],
)
def test_one_attempt_in_doubt_leaves_the_whole_call_in_doubt(
    proxy: Proxy, db: roost.Database, spoilt: list[Fault], expected: type[roost.Error]
) -> None:
    proxy.faults = list(spoilt)
    with roost.Client(proxy.url, deadline_s=2) as client, pytest.raises(roost.Error) as raised:
        client.database(db.name).execute(INSERT)
    assert raised.type is expected
    assert db.execute(COUNT).rows == [(int(expected is roost.OutcomeUnknown),)]


def test_a_write_that_is_known_to_be_new_gets_a_stamped_key_once_keys_are_lost(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    proxy.faults = [faults.RETRY, faults.KEYS_LOST]
    proxied.database(db.name).execute(INSERT)
    assert proxy.seen[-1].headers["Idempotency-Key"].startswith("after-0123abcd-")
    assert db.execute(COUNT).rows == [(1,)]


@pytest.mark.parametrize("was_lost_meanwhile", [False, True])
def test_a_write_whose_key_was_lost_between_two_copies_of_a_proxy_does_not_apply_again(
    proxied: roost.Client, proxy: Proxy, db: roost.Database, was_lost_meanwhile: bool
) -> None:
    kept_ms = 0 if was_lost_meanwhile else 600_000
    message = f"after-0123abcd- No key of the last {kept_ms} ms was lost."
    proxy.faults = [
        faults.Fault(forwards=was_lost_meanwhile, status=409, code="KEYS_LOST", message=message)
    ]
    if was_lost_meanwhile:
        with pytest.raises(roost.OutcomeUnknown):
            proxied.database(db.name).execute(INSERT)
    else:
        proxied.database(db.name).execute(INSERT)
    assert db.execute(COUNT).rows == [(1,)]


def test_a_fleet_that_was_never_reached_has_executed_nothing() -> None:
    client = roost.Client("http://127.0.0.1:1", deadline_s=0.5)
    with client, pytest.raises(roost.NotExecuted, match="UNREACHABLE"):
        client.database("a").execute(INSERT)


def test_a_transaction_applies_once_though_every_reply_is_lost_at_first(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    with proxied.database(db.name).transaction() as transaction:
        proxy.faults = [faults.LOST_REPLY]
        transaction.execute(INSERT)
        proxy.faults = [faults.LOST_REPLY]
    assert db.execute(COUNT).rows == [(1,)]


def test_a_transaction_with_an_unanswered_statement_cannot_commit(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    def carry_on_regardless() -> None:
        with proxied.database(db.name).transaction() as transaction:
            proxy.faults = [faults.LOST_REPLY, faults.EXPIRED]
            for _ in range(2):
                with pytest.raises(roost.TransactionLost):
                    transaction.execute(INSERT)

    with pytest.raises(roost.TransactionLost):
        carry_on_regardless()
    assert db.execute(COUNT).rows == [(0,)]


def test_an_unanswered_commit_of_the_blocks_own_is_not_called_lost(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    def commit_by_hand() -> None:
        with proxied.database(db.name).transaction() as transaction:
            transaction.execute(INSERT)
            proxy.faults = [faults.LOST_REPLY, faults.EXPIRED]
            with pytest.raises(roost.OutcomeUnknown):
                transaction.execute("/* done */ commit")

    with pytest.raises(roost.SqlError, match="TRANSACTION_ENDED"):
        commit_by_hand()
    assert db.execute(COUNT).rows == [(1,)]


@pytest.mark.parametrize(
    "ending", ["COMMIT", "-- done\n End;", "ROLLBACK /* to nothing */", 'ROLLBACK TRANSACTION "to"']
)
def test_a_batch_that_fails_has_applied_nothing_even_with_an_ending_of_its_own(
    db: roost.Database, ending: str
) -> None:
    with pytest.raises(roost.Error):
        db.batch([INSERT, ending, INSERT])
    assert db.execute(COUNT).rows == [(0,)]
    db.batch([INSERT, "SAVEPOINT s", INSERT, "ROLLBACK TO s"])
    assert db.execute(COUNT).rows == [(1,)]


def test_whole_database_calls_survive_a_broken_reply(
    proxied: roost.Client, proxy: Proxy, db: roost.Database, tmp_path: Path
) -> None:
    flaky = proxied.database(db.name)
    proxy.faults = [faults.HALF_A_REPLY]
    db.execute("INSERT INTO t VALUES (randomblob(3000000))")
    flaky.export_file(tmp_path / "a")
    db.execute(INSERT)
    proxy.faults = [faults.LOST_REPLY]
    flaky.import_file(tmp_path / "a")
    proxy.faults = [faults.LOST_REPLY]
    flaky.fork(f"{db.name}.copy")
    proxy.faults = [faults.LOST_REPLY]
    assert flaky.delete()
    assert proxied.database(f"{db.name}.copy").execute(COUNT).rows == [(1,)]


async def test_a_transaction_that_was_called_lost_does_not_commit_its_other_statements(
    async_client: roost.AsyncClient, db: roost.Database
) -> None:
    async def two_at_once() -> None:
        async with async_client.database(db.name).transaction() as transaction:
            both = (transaction.execute(INSERT) for _ in range(2))
            ended = await asyncio.gather(*both, return_exceptions=True)
            assert isinstance(ended[1], roost.TransactionLost)

    with pytest.raises(roost.TransactionLost):
        await two_at_once()
    assert db.execute(COUNT).rows == [(0,)]


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_process_does_not_end_its_parents_transaction(db: roost.Database) -> None:
    parent = os.getpid()
    try:
        with db.transaction() as transaction:
            transaction.execute(INSERT)
            if child := os.fork():
                os.waitpid(child, 0)
                assert db.execute(COUNT).rows == [(0,)]
                transaction.execute(INSERT)
    finally:
        if os.getpid() != parent:
            os._exit(0)
    assert db.execute(COUNT).rows == [(2,)]


def test_a_copy_that_has_outlived_its_key_is_refused_and_a_slow_clock_stops_no_call(
    proxied: roost.Client,
    proxy: Proxy,
    fleet: LocalFleet,
    db: roost.Database,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    proxied.database(db.name).execute(COUNT)
    proxy.seen.clear()
    clock = time.monotonic
    with monkeypatch.context() as past:
        # As after a suspension, through which the steady clock stood still.
        past.setattr(time, "monotonic", lambda: clock() - 600)
        proxy.faults = [faults.LOST_REQUEST]
        proxied.database(db.name).execute(INSERT)
    held = proxy.seen[0]
    held.headers["Idempotency-Key"] = "as good as forgotten"
    url = f"{fleet.urls[0]}/db/{db.name}/v3/pipeline"
    assert httpx.post(url, headers=held.headers, content=held.body).status_code == 412
    assert 400 < int(proxy.seen[-1].headers["Roost-Not-After"]) - time.time() <= 481
    assert db.execute(COUNT).rows == [(1,)]


def test_an_import_that_a_proxy_has_taken_long_to_pass_on_is_sent_again_without_its_date(
    proxy: Proxy, db: roost.Database, tmp_path: Path
) -> None:
    db.export_file(tmp_path / "backup")
    proxy.faults = [faults.Fault(status=412, code="TOO_LATE")]
    with roost.Client(proxy.url, deadline_s=1e-9) as hasty:
        hasty.database(db.name).import_file(tmp_path / "backup")
    assert ["Roost-Not-After" in seen.headers for seen in proxy.seen] == [True, False]


@pytest.mark.parametrize("page", [Fault(status=200), Fault(status=200, code="MAINTENANCE")])
def test_a_200_that_is_not_a_nodes_acknowledges_nothing_and_replaces_no_backup(
    proxied: roost.Client, proxy: Proxy, db: roost.Database, tmp_path: Path, page: Fault
) -> None:
    backup, through = tmp_path / "backup", proxied.database(db.name)
    db.export_file(backup)
    whole, proxy.faults = backup.read_bytes(), [page] * 5
    with pytest.raises(roost.NotExecuted):
        through.export_file(backup)
    assert backup.read_bytes() == whole
    writes: list[Callable[[], object]] = [
        through.delete,
        lambda: through.import_file(backup),
        lambda: through.fork("copy"),
        lambda: through.execute(INSERT),
    ]
    for write in writes:
        with pytest.raises(roost.OutcomeUnknown):
            write()


def test_an_export_that_a_proxy_has_ended_early_replaces_no_backup(
    proxied: roost.Client, proxy: Proxy, db: roost.Database, tmp_path: Path
) -> None:
    proxy.faults = [Fault(forwards=True, sends_half=True, states_length=False)]
    with pytest.raises(roost.NotExecuted):
        proxied.database(db.name).export_file(tmp_path / "backup")
    assert not [*tmp_path.iterdir()]


def test_an_export_is_whole_though_its_header_has_a_size_that_sqlite_ignores(
    db: roost.Database, tmp_path: Path
) -> None:
    db.export_file(file := tmp_path / "file")
    stale = bytearray(file.read_bytes())
    stale[28:32], stale[92:96] = (9999).to_bytes(4), b"\xff" * 4
    file.write_bytes(stale)
    db.import_file(file)
    db.export_file(file)


def test_an_export_with_no_length_is_judged_by_the_size_that_the_node_gave(
    proxied: roost.Client, proxy: Proxy, db: roost.Database, tmp_path: Path
) -> None:
    db.execute("CREATE TABLE fourth_page (x)")
    db.export_file(file := tmp_path / "file")
    stale = bytearray(file.read_bytes())
    stale[92:96] = b"\xff" * 4
    file.write_bytes(stale)
    db.import_file(file)
    whole = Fault(forwards=True, states_length=False, passes_our_headers=True)
    proxy.faults = [whole, dataclasses.replace(whole, sends_half=True)]
    proxied.database(db.name).export_file(file)
    with pytest.raises(roost.NotExecuted):
        proxied.database(db.name).export_file(file)


@pytest.mark.parametrize(
    ("status", "code"),
    [
        (500, "DAMAGED"),
        (401, "TOKEN_REVOKED"),
        (401, "TOKEN_EXPIRED"),
        (403, "TENANT_SUSPENDED"),
        (403, None),
        (429, "RATE_LIMITED"),
        (429, "OVERLOADED"),
        (503, "RETRY"),
    ],
)
def test_the_refusal_of_a_proxys_own_repeat_is_not_taken_for_the_first_copys(
    proxy: Proxy, db: roost.Database, status: int, code: str | None
) -> None:
    proxy.faults = [Fault(forwards=True, status=status, code=code)] * 99
    client = roost.Client(proxy.url, deadline_s=2)
    with client, pytest.raises(roost.OutcomeUnknown):
        client.database(db.name).execute(INSERT)
    assert db.execute(COUNT).rows == [(1,)]


def test_an_unknown_outcome_names_its_cause_and_a_step_that_cannot_commit_has_none(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    def refuse_the_commit() -> None:
        with proxied.database(db.name).transaction():
            proxy.faults = [faults.EXPIRED]

    with pytest.raises(roost.OutcomeUnknown, match="TOKEN_EXPIRED"):
        refuse_the_commit()
    proxy.faults = [faults.EXPIRED]
    with pytest.raises(roost.Rejected), proxied.database(db.name).transaction():
        pass


def test_a_client_whose_calls_keep_failing_backs_off_before_it_has_tried_every_node(
    proxy: Proxy,
) -> None:
    proxy.faults = [faults.BAD_GATEWAY] * 999
    with roost.Client([proxy.url] * 500, deadline_s=3) as client, pytest.raises(roost.Error):
        client.database("a").execute("SELECT 1")
    assert 6 < len(proxy.seen) <= 106
