"""A job turns foreign keys on, and rebuilds a parent with all its rows. It is refused for an orphan that a `WITHOUT ROWID` child already had.
`--control` gives the child rowids."""
from fleet import *

fleet, options = Fleet(nodes=1), "" if "--control" in sys.argv else "WITHOUT ROWID"
assert fleet.sql(0, "db", "CREATE TABLE p(id INTEGER PRIMARY KEY)", f"CREATE TABLE c(k TEXT PRIMARY KEY, p REFERENCES p) {options}", "INSERT INTO p VALUES (1)",
                 "PRAGMA foreign_keys = OFF", "INSERT INTO c VALUES ('a', 1), ('b', 9)", "PRAGMA foreign_keys = ON") == (200, [[]] * 6)
script = "PRAGMA foreign_keys = ON; CREATE TABLE n(id INTEGER PRIMARY KEY); INSERT INTO n SELECT * FROM p; DROP TABLE p; ALTER TABLE n RENAME TO p"
ran = subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--prefix", "db", script], capture_output=True, text=True, timeout=90)
said = " ".join((ran.stdout + ran.stderr).split())
assert ran.returncode == 0 or "foreign key" in said.lower(), said
verdict(ran.returncode == 0, f"the job exited with {ran.returncode}: {said}")
