import sqlite3
from contextlib import closing
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import pytest

import roost
from roost.testing import local_fleet


def test_a_result_names_the_transaction_that_it_made_or_saw(db: roost.Database) -> None:
    made = db.execute("INSERT INTO t VALUES (1)").txid
    description = db.describe()
    assert description
    assert made == description.txid == db.execute("SELECT * FROM t").txid
    assert [result.txid for result in db.batch(["DELETE FROM t"])] == [description.txid + 1]
    with db.transaction() as transaction:
        transaction.execute("INSERT INTO t VALUES (2)")
        while_open = transaction.txid
    assert (while_open, transaction.txid) == (None, description.txid + 2)


async def test_an_earlier_state_is_exported_forked_and_restored(tmp_path: Path) -> None:
    with local_fleet("--nodes=1") as fleet:
        async with roost.AsyncClient(fleet.urls) as client:
            db = client.database("a")
            good = (await db.execute("CREATE TABLE t AS SELECT 7 AS n")).txid
            before = datetime.now(timezone(timedelta(hours=2)))
            await db.execute("DELETE FROM t")
            bad = (await db.history()).newest
            assert before < bad.at <= datetime.now(UTC)

            await db.export_file(tmp_path / "a", as_of=before)
            with closing(sqlite3.connect(tmp_path / "a")) as file:
                assert file.execute("SELECT n FROM t").fetchall() == [(7,)]
            await db.fork("b", as_of=good)
            assert await db.restore(before) == bad.txid + 1
        with roost.Client(fleet.urls) as blocking:
            a, b = blocking.database("a"), blocking.database("b")
            assert a.execute("SELECT n FROM t").rows == b.execute("SELECT n FROM t").rows == [(7,)]
            a.restore(bad.txid)
            assert a.execute("SELECT n FROM t").rows == []
            with pytest.raises(roost.Rejected, match="HISTORY_EXPIRED"):
                a.restore(before - timedelta(days=1))
            with pytest.raises(ValueError, match="zone"):
                a.restore(before.replace(tzinfo=None))
