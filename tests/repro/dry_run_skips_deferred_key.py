"""`--dry-run` passes a script whose COMMIT fails on a deferred foreign key. The real run then fails. With --control a statement follows the COMMIT."""
from fleet import *
fleet = Fleet(nodes=1)
fleet.sql(0, "a-1", "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p)", "INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)")
SCRIPT = "BEGIN; PRAGMA defer_foreign_keys = ON; DELETE FROM p; COMMIT;" + "SELECT 1" * ("--control" in sys.argv)
dry, real = [subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--prefix", "a-", SCRIPT, *flags], capture_output=True, text=True) for flags in (["--dry-run"], [])]
assert real.returncode == 1 and "FOREIGN KEY" in real.stderr, real
verdict(dry.returncode == 1, f"the dry run exited {dry.returncode} ({dry.stderr.strip()[:120]!r}), and the real run 1")
