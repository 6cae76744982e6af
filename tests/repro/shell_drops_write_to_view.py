"""A script that is piped to `roost shell` is cut short before its COMMIT. Its write goes through a view's trigger and has RETURNING, so it
gives rows and counts no changes. The shell takes it for a query: it prints the new row, rolls it back, and exits 0 without a word.

Breaks "a transaction that is left open is an error, unless all of it only reads". The control writes to the table itself.
"""
import subprocess, sys
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)
assert fleet.sql(0, "a", "CREATE TABLE t(x)", "CREATE VIEW v AS SELECT x FROM t",
                 "CREATE TRIGGER g INSTEAD OF INSERT ON v BEGIN INSERT INTO t VALUES (new.x); END") == (200, [[]] * 3)
script = f"BEGIN;\nINSERT INTO {'t' if '--control' in sys.argv else 'v'} VALUES (5) RETURNING x;\n"
ran = subprocess.run([BIN / "roost", "shell", "a"], input=script, capture_output=True, text=True, env={"ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
assert "5" in ran.stdout and fleet.sql(0, "a", "SELECT x FROM t") == (200, [[]])
verdict(ran.returncode != 0, f"the row was rolled back; exit code {ran.returncode} {ran.stderr.strip()}")
