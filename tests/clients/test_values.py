"""Values that the stock Python client cannot parse."""

import uuid

import libsql
import pytest


@pytest.mark.parametrize("method", ["execute", "executemany"])
def test_a_write_that_returns_an_infinity_fails_and_changes_nothing(fleet, method):
    db = libsql.connect(f"{fleet.nodes[0].url}/db/{uuid.uuid4()}/")
    db.execute("CREATE TABLE t (x)")
    db.execute("INSERT INTO t VALUES (1)")
    args = (10,) if method == "execute" else [(10,)]
    with pytest.raises(ValueError, match=r"\(x\) of the result has an infinity"):
        getattr(db, method)("INSERT INTO t VALUES (1e308 * ?) RETURNING x", args).fetchall()
    db.commit()
    assert db.execute("SELECT x FROM t").fetchall() == [(1,)]
