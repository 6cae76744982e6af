"""The stock Python client against a real fleet."""

import uuid

import libsql
import pytest

INSERT = "INSERT INTO notes (body) VALUES (?)"
# A local file would take it.
REFUSED = "INSERT INTO notes (body) VALUES (zeroblob(500000000))"


def connect(node, name, **options):
    return libsql.connect(f"{node.url}/db/{name}/", **options)


def new_database(fleet):
    name = str(uuid.uuid4())
    db = connect(fleet.nodes[0], name)
    db.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT UNIQUE)")
    db.commit()
    return name


def notes(db):
    return [body for (body,) in db.execute("SELECT body FROM notes ORDER BY id").fetchall()]


@pytest.fixture
def name(fleet):
    return new_database(fleet)


@pytest.fixture
def clients(fleet, name):
    return [connect(node, name) for node in fleet.nodes]


def test_every_kind_of_value_comes_back_as_it_went_in(clients):
    values = (None, -(2**31), 2**31 - 1, 0.1, "", 'ü"\\\n🐦', b"\x00\xff")
    select = "SELECT " + ", ".join("?" * len(values))
    assert clients[0].execute(select, values).fetchone() == values
    assert clients[0].execute("SELECT 9223372036854775807").fetchone() == (2**63 - 1,)


def test_the_default_transaction_is_one_commit_and_unseen_until_then(fleet, name, clients):
    writer, reader, _ = clients
    before = fleet.describe(name)["txid"]
    assert writer.execute(INSERT, ("a",)).lastrowid == 1
    writer.executemany(INSERT, [("b",), ("c",)])
    assert writer.in_transaction
    assert (notes(writer), notes(reader)) == (["a", "b", "c"], [])
    assert fleet.describe(name)["txid"] == before
    writer.commit()
    assert notes(reader) == ["a", "b", "c"]
    assert fleet.describe(name)["txid"] == before + 1


def test_a_rollback_leaves_nothing(clients):
    db = clients[0]
    db.execute(INSERT, ("a",))
    db.rollback()
    assert notes(db) == []


def test_a_failed_statement_raises_and_leaves_its_transaction_open(clients):
    db = clients[0]
    db.execute(INSERT, ("a",))
    with pytest.raises(ValueError, match="UNIQUE"):
        db.execute(INSERT, ("a",))
    db.commit()
    assert notes(clients[1]) == ["a"]


def test_two_streams_hold_open_transactions_side_by_side(clients):
    writer, reader, _ = clients
    reader.execute("BEGIN")
    assert notes(reader) == []
    writer.execute(INSERT, ("a",))
    writer.commit()
    assert notes(reader) == []
    reader.commit()
    assert notes(reader) == ["a"]


def test_a_write_that_fails_at_its_commit_returns_no_row(fleet, name):
    # The client takes the first row of a cursor for success.
    db = connect(fleet.nodes[0], name, isolation_level=None)
    db.execute("PRAGMA foreign_keys = ON")
    db.execute("CREATE TABLE tags (note REFERENCES notes DEFERRABLE INITIALLY DEFERRED)")
    with pytest.raises(ValueError, match="FOREIGN KEY"):
        db.execute("INSERT INTO tags VALUES (7) RETURNING note").fetchone()


def test_foreign_keys_are_off_for_a_script_and_a_lone_off_loses_no_child(clients):
    db = clients[0]
    db.cursor().executescript("CREATE TABLE tags (note REFERENCES notes ON DELETE CASCADE)")
    db.cursor().executescript("PRAGMA foreign_keys = OFF; INSERT INTO tags VALUES (7)")
    db.execute("PRAGMA foreign_keys = OFF")
    db.execute("INSERT INTO notes VALUES (7, 'a')")
    with pytest.raises(ValueError, match="PRAGMA_WITHOUT_EFFECT"):
        db.execute("DELETE FROM notes")
    db.commit()
    assert db.execute("SELECT note FROM tags").fetchall() == [(7,)]
    db.execute("PRAGMA foreign_keys = ON")
    db.execute("DELETE FROM notes")
    assert db.execute("SELECT note FROM tags").fetchall() == []


@pytest.mark.xfail(strict=True, raises=ValueError, reason="journal/bugs/stock_clients_are_refused.md")
def test_a_lone_savepoint_outlasts_its_statement(clients):
    clients[0].execute("SAVEPOINT s")
    clients[0].execute("RELEASE s")


def test_a_rollback_works_after_a_failed_commit(clients):
    db = clients[0]
    db.execute("CREATE TABLE tags (note REFERENCES notes DEFERRABLE INITIALLY DEFERRED)")
    db.execute(INSERT, ("a",))
    db.commit()
    db.execute("INSERT INTO tags VALUES (7)")
    with pytest.raises(ValueError, match="FOREIGN KEY.*rolled back"):
        db.commit()
    assert not db.in_transaction
    db.execute("DELETE FROM notes")
    db.rollback()
    assert notes(db) == ["a"]


def test_the_pragmas_that_libraries_ask_about_are_answered(clients):
    assert clients[0].execute("PRAGMA journal_mode").fetchone() == ("wal",)
    assert clients[0].execute("PRAGMA read_uncommitted").fetchone() == (0,)


def test_the_client_itself_refuses_to_set_them_as_the_docs_warn(clients):
    db = clients[0]
    with pytest.raises(ValueError, match="unsupported statement"):
        db.execute("PRAGMA journal_mode=WAL")
    db.executescript("PRAGMA journal_mode=WAL; INSERT INTO notes (body) VALUES ('a');")
    assert notes(db) == []


@pytest.mark.xfail(strict=True, reason="the client discards whatever a node answers")
def test_executescript_raises_a_scripts_error(clients):
    with pytest.raises(ValueError, match="nowhere"):
        clients[0].executescript("SELECT * FROM nowhere;")


def test_executescript_swallows_errors_as_the_readme_warns(clients):
    clients[0].executescript("INSERT INTO notes (body) VALUES ('a'); SELECT * FROM nowhere;")
    assert notes(clients[1]) == ["a"]
    with pytest.raises(ValueError, match="nowhere"):
        clients[0].cursor().executescript("SELECT * FROM nowhere;")


@pytest.mark.parametrize("script", ["{}", "BEGIN; {}; COMMIT", "PRAGMA foreign_keys = OFF; {}"])
def test_the_statement_after_a_refused_script_fails_once(clients, script):
    db = clients[0]
    db.executescript(script.format(REFUSED))
    with pytest.raises(ValueError, match="SCRIPT_FAILED"):
        db.execute(INSERT, ("a",))
    with pytest.raises(ValueError, match="SQLITE_TOOBIG"):
        db.cursor().executescript(script.format(REFUSED))
    with pytest.raises(ValueError, match="SCRIPT_FAILED"):
        notes(db)
    db.executescript(script.format(REFUSED))
    db.cursor().executescript("INSERT INTO notes (body) VALUES ('b')")
    db.execute(INSERT, ("c",))
    db.rollback()
    assert notes(db) == ["b"]


@pytest.mark.parametrize("script", ["{}", "{}; COMMIT"])
def test_a_transaction_does_not_commit_without_its_refused_script(clients, script):
    db = clients[0]
    db.execute("CREATE TABLE tags (note REFERENCES notes ON DELETE CASCADE)")
    db.execute("PRAGMA foreign_keys = OFF")
    db.execute(INSERT, ("a",))
    db.executescript(script.format("INSERT INTO tags VALUES (1); DELETE FROM notes"))
    with pytest.raises(ValueError, match="TRANSACTION_LOST"):
        db.commit()
    assert notes(db) == []


def test_rollback_works_after_a_returning_statement_has_rolled_back(clients):
    db = clients[0]
    db.execute(INSERT, ("a",))
    with pytest.raises(ValueError, match="UNIQUE"):
        db.execute("INSERT OR ROLLBACK INTO notes (body) VALUES ('a') RETURNING id").fetchall()
    db.rollback()
    db.execute(INSERT, ("b",))
    db.commit()
    assert notes(db) == ["b"]


def test_checkpoints_of_hundreds_of_kilobytes_round_trip(clients):
    state = "".join(str(uuid.uuid4()) for _ in range(6000))
    clients[0].execute(INSERT, (state,))
    clients[0].commit()
    assert notes(clients[1]) == [state]


def test_a_connection_outlives_a_failover_but_its_open_transaction_does_not(own_fleet):
    name = new_database(own_fleet)
    owner, other = own_fleet.owner_and_other(name)
    idle, busy = connect(other, name, isolation_level=None), connect(other, name)
    idle.execute("PRAGMA foreign_keys = ON")
    idle.execute("CREATE TABLE tags (note REFERENCES notes)")
    assert idle.execute(f"{INSERT} RETURNING body", ("returned",)).fetchone() == ("returned",)
    busy.execute(INSERT, ("lost",))

    owner.kill()
    idle.execute(INSERT, ("after",))
    with pytest.raises(ValueError, match="FOREIGN KEY"):
        idle.execute("INSERT INTO tags VALUES (99)")
    with pytest.raises(ValueError, match="TRANSACTION_LOST"):
        busy.execute(INSERT, ("not in autocommit",))
    with pytest.raises(ValueError, match="TRANSACTION_LOST"):
        busy.commit()
    busy.rollback()
    busy.execute(INSERT, ("again",))
    busy.commit()
    assert notes(idle) == ["returned", "after", "again"]


def test_a_token_is_needed_and_a_read_only_one_only_reads(own_fleet_with_keys):
    fleet, node = own_fleet_with_keys, own_fleet_with_keys.nodes[0]
    connect(node, "a", auth_token=fleet.token("--db=a")).execute("CREATE TABLE notes (id, body)")
    reader = connect(node, "a", auth_token=fleet.token("--db=a", "--read-only"))
    assert notes(reader) == []
    with pytest.raises(ValueError, match="READONLY"):
        reader.execute(INSERT, ("a",))
    with pytest.raises(ValueError, match="takes a token"):
        notes(connect(node, "a"))
