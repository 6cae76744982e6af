"""A job turns foreign keys on, drops a parent, and gives its name to a table that lacks one of its rows. SQLite refuses that, and the job committed an orphan.
A whole copy must still apply, even beside an older orphan and malformed keys: another table's, a child's to another table, and one that the rebuild mends.
With `stays`, a used key to the rebuilt table is malformed before and after, which must not refuse the job.
An older orphan that the script mends must not hide a new one, in any kind of child."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

fleet, got = Fleet(nodes=1), {}
for db, copied in ("part", "id = 1"), ("whole", "1"):
    fleet.sql(0, db, "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES P, x REFERENCES odd(x))", "INSERT INTO p VALUES (1), (2)", "CREATE TABLE odd(x REFERENCES c(p))",
              "PRAGMA foreign_keys = OFF", "INSERT INTO c(p) VALUES (1), (2), (9)", "PRAGMA foreign_keys = ON")
    script = f"PRAGMA foreign_keys = ON; CREATE TABLE n(id INTEGER PRIMARY KEY); INSERT INTO n SELECT * FROM p WHERE {copied}; DROP TABLE p; ALTER TABLE n RENAME TO p"
    code = subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--prefix", db, script]).returncode
    got[db] = code, len(fleet.sql(0, db, "SELECT p FROM c WHERE p NOT IN p")[1][0])
for db, old, new in ("mended", "", "" if "stays" in sys.argv else "UNIQUE"), ("spoilt", "UNIQUE", ""):
    fleet.sql(0, db, f"CREATE TABLE p(id {old})", "CREATE TABLE c(p REFERENCES p(id))", "INSERT INTO p VALUES (1)",
              "PRAGMA foreign_keys = OFF", "INSERT INTO c VALUES (1)", "PRAGMA foreign_keys = ON")
    script = f"PRAGMA foreign_keys = ON; CREATE TABLE n(id {new}); INSERT INTO n SELECT * FROM p; DROP TABLE p; ALTER TABLE n RENAME TO p"
    got[db] = subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--prefix", db, script]).returncode
REBUILD_CHILD = "CREATE TABLE m(k TEXT PRIMARY KEY, p REFERENCES p); INSERT INTO m SELECT * FROM c; DROP TABLE c; ALTER TABLE m RENAME TO c"
for db, options, copied, then in [("offset", "", "id = 1", "DELETE FROM c WHERE p = 9"), ("keyed", "WITHOUT ROWID", "id = 1", "DELETE FROM c WHERE p = 9"),
                                  ("renumbered", "", "id = 1", f"DELETE FROM c WHERE p = 9; {REBUILD_CHILD}"), ("renamed", "", "1", "ALTER TABLE c RENAME TO d")]:
    fleet.sql(0, db, "CREATE TABLE p(id INTEGER PRIMARY KEY)", f"CREATE TABLE c(k TEXT PRIMARY KEY, p REFERENCES p) {options}", "INSERT INTO p VALUES (1), (2)",
              "PRAGMA foreign_keys = OFF", "INSERT INTO c VALUES ('a', 1), ('b', 9), ('c', 2)", "PRAGMA foreign_keys = ON")
    script = ("PRAGMA foreign_keys = ON; BEGIN; PRAGMA defer_foreign_keys = ON; CREATE TABLE n(id INTEGER PRIMARY KEY); "
              f"INSERT INTO n SELECT * FROM p WHERE {copied}; DROP TABLE p; ALTER TABLE n RENAME TO p; {then}; COMMIT")
    got[db] = subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--prefix", db, script]).returncode
assert all("mismatch" in fleet.sql(0, db, "PRAGMA foreign_key_check")[1][0] for db in ("part", "whole"))
verdict(got == {"part": (1, 1), "whole": (0, 1), "mended": 0, "spoilt": 1, "offset": 1, "keyed": 1, "renumbered": 1, "renamed": 0}, f"(exit code, orphans) is {got}")
