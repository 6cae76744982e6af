"""A job leaves out its script's COMMIT, and checks deferred foreign keys there only if the script mentions `defer_foreign_keys`.
With a key that is DEFERRABLE INITIALLY DEFERRED (as all of Django's are), a COMMIT that SQLite refuses passes, and the rest deletes rows.
With --control the script ends with a `PRAGMA defer_foreign_keys = OFF`, which means nothing to SQLite."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

fleet, got = Fleet(nodes=1), {}
script = ("BEGIN; UPDATE users SET id = id + 1000; COMMIT; BEGIN; DELETE FROM orders WHERE user NOT IN (SELECT id FROM users); COMMIT;"
          + "PRAGMA defer_foreign_keys = OFF" * ("--control" in sys.argv))
for db, target in ("plain", ["plain"]), ("job", ["--prefix", "job"]):
    fleet.sql(0, db, "CREATE TABLE users(id INTEGER PRIMARY KEY)", "CREATE TABLE orders(user REFERENCES users DEFERRABLE INITIALLY DEFERRED)",
              "INSERT INTO users VALUES (1), (2)", "INSERT INTO orders VALUES (1), (2)")
    code = subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", *target, script], capture_output=True).returncode
    got[db] = code, fleet.sql(0, db, "SELECT count(*) FROM orders")[1][0][0][0]
verdict(got["job"] == got["plain"], f"(exit code, orders left) is {got['plain']} for `roost sql DB`, and {got['job']} for the job")
