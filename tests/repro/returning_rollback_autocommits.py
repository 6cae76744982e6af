"""With Python's `libsql`, an `INSERT ... RETURNING` is refused by a trigger's RAISE(ROLLBACK). The program's next writes then commit at once,
and its `rollback()` silently does nothing, so half a transfer stays. The same program on a local file keeps nothing. Needs `libsql`."""
import libsql
from fleet import *

SCHEMA = """CREATE TABLE accounts(name, balance); INSERT INTO accounts VALUES ('ann', 100); CREATE TABLE orders(id INTEGER PRIMARY KEY, amount);
CREATE TRIGGER positive BEFORE INSERT ON orders WHEN new.amount < 0 BEGIN SELECT RAISE(ROLLBACK, 'bad amount'); END;"""

def program(where):
    db = libsql.connect(where)
    db.cursor().executescript(SCHEMA)
    try:
        db.execute("INSERT INTO orders(amount) VALUES (-1)" + ("" if "--control" in sys.argv else " RETURNING id")).fetchall()
        raise RuntimeError("the trigger should refuse it")
    except ValueError:
        pass
    try:
        db.execute("UPDATE accounts SET balance = balance - 30")
    except ValueError as error:
        assert "TRANSACTION_LOST" in str(error)  # To refuse it loses nothing.
    db.rollback()
    return libsql.connect(where).execute("SELECT balance FROM accounts").fetchall()

fleet = Fleet(nodes=1)
local, remote = program(str(fleet.dir / "local.db")), program(f"http://127.0.0.1:{fleet.ports[0]}/db/app/")
verdict(local == remote, f"after the rollback a local file has {local}, and Roost {remote}")
