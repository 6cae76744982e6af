"""The wrapper of the stock client."""

import socket

import pytest

import roost
from roost.libsql import connect
from roost.testing import LocalFleet


def test_a_script_raises_its_error_and_all_else_is_the_stock_clients(
    fleet: LocalFleet, db: roost.Database
) -> None:
    with connect(f"{fleet.urls[0]}/db/{db.name}/") as connection:
        connection.executescript("INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)")
        with pytest.raises(ValueError, match="nowhere"):
            connection.executescript("SELECT * FROM nowhere")
        connection.execute("INSERT INTO t VALUES (?)", (3,))
        assert connection.in_transaction
    assert db.execute("SELECT n FROM t ORDER BY n").rows == [(1,), (2,), (3,)]


def test_a_script_that_reaches_no_node_raises() -> None:
    with socket.socket() as unheard:
        unheard.bind(("127.0.0.1", 0))
        connection = connect(f"http://127.0.0.1:{unheard.getsockname()[1]}/db/a/")
        with pytest.raises(ValueError, match="connect"):
            connection.executescript("CREATE TABLE t (n)")
