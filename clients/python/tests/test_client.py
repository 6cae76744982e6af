"""SQL and whole databases, when nothing fails."""

import asyncio
import contextlib
import multiprocessing
import sqlite3
import subprocess
import sys
from pathlib import Path

import pytest
from proxy import Proxy

import roost
from roost._plan import Reply, Send
from roost.testing import LocalFleet


def test_values_come_back_as_they_went(db: roost.Database) -> None:
    values: list[roost.Value] = [None, -(2**63), 2**63 - 1, 0.1, 2.0, "", "é\0🐦", b"", b"\0\xff"]
    [row] = db.execute("SELECT " + ",".join("?" * len(values)), values).rows
    assert [(type(value), value) for value in row] == [(type(value), value) for value in values]
    assert db.execute("SELECT :a AS a, 9e999 AS b", {"a": True}).dicts() == [{"a": 1, "b": 9e999}]
    inserted = db.execute("INSERT INTO t VALUES (7)")
    assert (inserted.rows_affected, inserted.last_insert_rowid) == (1, 1)


def test_a_batch_that_fails_applies_nothing(db: roost.Database) -> None:
    with pytest.raises(roost.SqlError, match="UNIQUE"):
        db.batch([("INSERT INTO t VALUES (?)", [n]) for n in (1, 1, 2)])
    _, counted = db.batch(["INSERT INTO t VALUES (3)", "SELECT n FROM t"])
    assert counted.rows == [(3,)]


def test_a_statement_whose_effect_would_not_outlast_its_request_fails(db: roost.Database) -> None:
    for sql in "BEGIN", "SAVEPOINT s", "CREATE TEMP TABLE t(n)", "PRAGMA query_only = ON":
        with pytest.raises(roost.SqlError, match="STATEMENT_WITHOUT_EFFECT"):
            db.execute(sql)
    with pytest.raises(roost.SqlError, match="STATEMENT_WITHOUT_EFFECT"):
        db.batch(["INSERT INTO t VALUES (1)", "CREATE TEMP TABLE t(n)"])
    assert db.execute("SELECT n FROM t").rows == []


def test_a_transaction_commits_at_its_end_and_outlives_an_sql_error(db: roost.Database) -> None:
    with db.transaction() as transaction:
        transaction.execute("INSERT INTO t VALUES (1)")
        with pytest.raises(roost.SqlError):
            transaction.execute("INSERT INTO t VALUES (1)")
        assert db.execute("SELECT n FROM t").rows == []
    with pytest.raises(roost.SqlError, match="TRANSACTION_ENDED"):
        transaction.execute("INSERT INTO t VALUES (2)")
    assert db.execute("SELECT n FROM t").rows == [(1,)]


def test_a_transaction_rolls_back_if_its_block_raises(db: roost.Database) -> None:
    with contextlib.suppress(KeyError), db.transaction() as transaction:
        transaction.execute("INSERT INTO t VALUES (1)")
        raise KeyError
    with db.transaction(read_only=True) as transaction:
        assert transaction.execute("SELECT n FROM t").rows == []
        with pytest.raises(roost.SqlError, match="SQLITE_READONLY"):
            transaction.execute("INSERT INTO t VALUES (1)")


def test_a_transaction_that_a_statement_rolled_back_runs_no_more(db: roost.Database) -> None:
    def carry_on_after(statement: str) -> None:
        with db.transaction() as transaction:
            transaction.execute("INSERT INTO t VALUES (1)")
            with contextlib.suppress(roost.SqlError):
                transaction.execute(statement)
            transaction.execute("INSERT INTO t VALUES (2)")

    with pytest.raises(roost.TransactionLost):
        carry_on_after("INSERT OR ROLLBACK INTO t VALUES (1)")
    assert db.execute("SELECT n FROM t").rows == []
    with pytest.raises(roost.SqlError, match="TRANSACTION_ENDED"):
        carry_on_after("COMMIT")
    assert db.execute("SELECT n FROM t").rows == [(1,)]


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_process_has_connections_of_its_own(fleet: LocalFleet, name: str) -> None:
    def local_address() -> object:
        reply = client._http.send(Send("GET", fleet.urls[0], "/nowhere", {}, b"", 60, None))
        assert isinstance(reply, Reply)
        return reply.headers["Roost-Connection"]

    def in_the_child() -> None:
        assert local_address() != parents
        assert client.database(name).execute("SELECT 1").rows == [(1,)]
        client.close()

    with roost.Client(fleet.urls[0]) as client:
        parents = local_address()
        child = multiprocessing.get_context("fork").Process(target=in_the_child)
        child.start()
        child.join()
        assert (child.exitcode, local_address()) == (0, parents)


def test_a_database_asks_for_its_reads(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    assert proxied.database(db.name, reads="quick").execute("SELECT n FROM t").rows == []
    assert [seen.headers.get("Roost-Read") for seen in proxy.seen] == ["quick"]
    with pytest.raises(ValueError, match="strict"):
        proxied.database(db.name, strict=True, reads="quick")


def test_a_strict_database_asks_for_strict_reads(
    proxied: roost.Client, proxy: Proxy, db: roost.Database
) -> None:
    for strict in (False, True):
        assert proxied.database(db.name, strict=strict).execute("SELECT n FROM t").rows == []
    assert [seen.headers.get("Roost-Read") for seen in proxy.seen] == [None, "strict"]


def test_a_database_is_exported_imported_forked_and_deleted(
    client: roost.Client, db: roost.Database, tmp_path: Path
) -> None:
    file, copy = tmp_path / "a.sqlite", client.database(f"{db.name}.copy")
    db.export_file(file)
    with contextlib.closing(sqlite3.connect(file)) as local, local:
        local.execute("INSERT INTO t VALUES (zeroblob(3000000))")
    db.import_file(file)
    db.fork(copy.name)
    with pytest.raises(roost.Rejected, match="DATABASE_EXISTS"):
        db.fork(copy.name)
    assert (db.delete(), db.delete(), db.describe()) == (True, False, None)
    assert copy.execute("SELECT length(n) FROM t").rows == [(3000000,)]


def test_a_refused_transfer_changes_nothing(
    client: roost.Client, db: roost.Database, tmp_path: Path
) -> None:
    file = tmp_path / "a.sqlite"
    file.write_bytes(b"no database" * 1000)
    with pytest.raises(roost.Rejected, match="BAD_FILE"):
        db.import_file(file)
    with pytest.raises(roost.Rejected, match="NO_SUCH_DATABASE"):
        client.database("never-used").export_file(file)
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"no database" * 1000]


def test_a_file_with_a_log_beside_it_is_neither_sent_nor_replaced(
    db: roost.Database, tmp_path: Path
) -> None:
    file, link = tmp_path / "a.sqlite", tmp_path / "link"
    link.symlink_to(file)
    with contextlib.closing(sqlite3.connect(file, isolation_level=None)) as local:
        local.executescript("CREATE TABLE t (n); PRAGMA journal_mode=wal; INSERT INTO t VALUES (1)")
        for transfer, path in (
            (db.import_file, file),
            (db.import_file, link),
            (db.export_file, file),
        ):
            with pytest.raises(roost.Rejected, match="sqlite-wal"):
                transfer(path)
        link.unlink()
        link.hardlink_to(file)
        with pytest.raises(roost.Rejected, match="hard link"):
            db.import_file(link)
        link.unlink()
    db.import_file(file)
    assert db.execute("SELECT n FROM t").rows == [(1,)]


@pytest.mark.skipif(sys.platform != "linux", reason="only there are locks looked for")
@pytest.mark.parametrize(
    ("script", "why"),
    [
        ("PRAGMA journal_mode=wal; CREATE TABLE t (n)", "name of it"),
        ("CREATE TABLE t (n); BEGIN; INSERT INTO t VALUES (zeroblob(9000000))", "is writing"),
    ],
)
def test_a_file_that_is_open_under_another_name_is_not_sent(
    db: roost.Database, tmp_path: Path, script: str, why: str
) -> None:
    program = (
        f"import sqlite3; db = sqlite3.connect('a'); db.executescript('{script}');"
        "print(flush=True); input()"
    )
    command, pipe = [sys.executable, "-c", program], subprocess.PIPE
    with subprocess.Popen(command, cwd=tmp_path, stdin=pipe, stdout=pipe) as running:
        assert running.stdout
        assert running.stdout.readline()
        with pytest.raises(roost.Rejected, match=why):
            db.import_file((tmp_path / "a").rename(tmp_path / "b"))
        running.communicate(b"\n")


async def test_the_async_client_does_all_the_same(
    async_client: roost.AsyncClient, db: roost.Database, tmp_path: Path
) -> None:
    first, second = async_client.database(db.name), async_client.database(f"{db.name}.copy")
    await asyncio.gather(*(first.execute("INSERT INTO t VALUES (?)", [n]) for n in range(20)))
    async with first.transaction() as transaction:
        await transaction.execute("INSERT INTO t VALUES (zeroblob(3000000))")
    with contextlib.suppress(KeyError):
        async with first.transaction() as transaction:
            await transaction.execute("DELETE FROM t")
            raise KeyError
    await first.export_file(tmp_path / "a.sqlite")
    await second.import_file(tmp_path / "a.sqlite")
    assert await first.delete()
    assert await first.describe() is None
    await second.fork(first.name)
    assert (await first.batch(["SELECT count(*) FROM t"]))[0].rows == [(21,)]


async def test_a_listing_goes_through_every_page(own_fleet: LocalFleet) -> None:
    names = {f"listed.{number}" for number in range(1100)}
    async with roost.AsyncClient(own_fleet.urls, deadline_s=300) as client:
        everything = map(client.database, [*names, "listed.gone", "other"])
        await asyncio.gather(*(db.execute("CREATE TABLE t (n)") for db in everything))
        await client.database("listed.gone").delete()
        assert sorted([name async for name in client.list_databases("listed.")]) == sorted(names)
    with roost.Client(own_fleet.urls) as blocking:
        assert set(blocking.list_databases()) == {*names, "other"}
        with pytest.raises(roost.Rejected, match="BAD_NAME"):
            list(blocking.list_databases("no/name"))


def test_every_id_has_a_valid_name_of_its_own(client: roost.Client) -> None:
    ids = ["", ".", "a", "A", "a\n", "a/b", "a_b", "é", "\ud800", "x" * 64, "x" * 65, "x" * 9999]
    ids += [roost.database_name("", entity_id) for entity_id in ids]
    names = {client.database(roost.database_name("p" * 57, entity_id)).name for entity_id in ids}
    assert len(names) == len(set(ids))


def test_mistakes_are_caught_before_any_request(client: roost.Client) -> None:
    with pytest.raises(ValueError, match="not a database's name"):
        client.database("../other")
    with pytest.raises(ValueError, match="not a node's URL"):
        roost.Client("http://127.0.0.1:8080/db/hello/")
    with pytest.raises(ValueError, match="at most 300"):
        roost.Client("http://127.0.0.1:8080", deadline_s=600)
    with pytest.raises(TypeError, match="as a list"):
        client.database("a").execute("SELECT ?", "a")


async def test_a_wait_ends_with_a_change_its_time_or_a_deletion(
    async_client: roost.AsyncClient, db: roost.Database
) -> None:
    unchanged = db.wait_for_change(1, timeout_s=0.05)
    assert unchanged is not None
    assert unchanged.txid == 1
    same = async_client.database(db.name)
    write = same.execute("INSERT INTO t VALUES (1)")
    changed, _ = await asyncio.gather(same.wait_for_change(1), write)
    assert changed is not None
    assert changed.txid == 2
    assert list(await asyncio.gather(same.wait_for_change(2), same.delete())) == [None, True]
