"""A transaction that a script leaves open "is rolled back, and that is an error unless it only read". `roost sql` keeps to that, but a script
that is piped to `roost shell` exits with 1 although it only read. The control sends the same script to `roost sql`."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

command = ["sql", "notes", "-"] if sys.argv[2:] == ["--control"] else ["shell", "notes"]
fleet = Fleet(nodes=1)
assert fleet.sql(0, "notes", "CREATE TABLE t(x)") == (200, [[]])
ran = subprocess.run([BIN / "roost", *command], input="BEGIN;\nSELECT count(*) FROM t;\n", capture_output=True, text=True,
                     env={"ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
verdict(ran.returncode == 0, f"exit code {ran.returncode} {ran.stderr.strip()}")
