"""A script defers its keys, rebuilds a parent with new ids, and updates the children before its COMMIT. SQLite accepts it; the job looks for orphans
straight after the RENAME. With --control the ids stay as they are."""
import sqlite3
from fleet import *
SCHEMA = "CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p); INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)"
steps = ["DROP TABLE p; ALTER TABLE n RENAME TO p;", "UPDATE c SET p = p + 10;"]
SCRIPT = "PRAGMA foreign_keys = ON; BEGIN; PRAGMA defer_foreign_keys = ON; CREATE TABLE n(id INTEGER PRIMARY KEY); INSERT INTO n SELECT id + 10 FROM p;" + "".join(steps) + "COMMIT;"
if "--control" in sys.argv:
    SCRIPT = SCRIPT.replace("+ 10", "+ 0")
else:
    sqlite3.connect(":memory:").executescript(SCHEMA + ";" + SCRIPT)
fleet = Fleet(nodes=1)
fleet.sql(0, "a-1", {"type": "sequence", "sql": SCHEMA})
ran = subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--prefix", "a-", SCRIPT], capture_output=True, text=True)
verdict(ran.returncode == 0, f"the job exited {ran.returncode}: {ran.stderr.strip()[:130]!r}")
