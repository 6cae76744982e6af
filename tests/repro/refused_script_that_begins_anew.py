"""A refused script that ends a transaction and begins the next leaves the old one open, so what it was to roll back is committed.

Trigger: Python's `libsql` sends `ROLLBACK; BEGIN` as one script while its tenant is suspended for a moment. It then writes and commits.
Promise: P4; clients.md, "A script that ends it is refused: It is lost".
Cause: the client sends no close with such a script, and `Ending::of` (hrana/src/ending.rs) knows a script's end only by the close.
Needs `pip install libsql==0.1.11`. `--control` suspends nobody.
"""
import contextlib, libsql
from fleet import *

fleet = Fleet(nodes=1)
fleet.sql(0, "db", "CREATE TABLE t(x)")
db = libsql.connect(f"http://127.0.0.1:{fleet.ports[0]}/db/db/")
db.execute("INSERT INTO t VALUES ('undone')")
if "--control" not in sys.argv:
    assert fleet.http(0, "PUT", "/tenants/db/suspension")[0] == 200
with contextlib.suppress(ValueError):
    db.cursor().executescript("ROLLBACK; BEGIN")
fleet.http(0, "DELETE", "/tenants/db/suspension")
with contextlib.suppress(ValueError), db:
    db.execute("INSERT INTO t VALUES ('kept')")
stored = [x for [x] in fleet.sql(0, "db", "SELECT x FROM t")[1][0]]
verdict("undone" not in stored, f"{stored} are stored")
