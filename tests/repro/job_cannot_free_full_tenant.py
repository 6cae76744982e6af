"""A tenant at its storage quota can still delete rows. But `roost sql --prefix "DELETE ..."` is refused for that quota, with advice to delete rows,
because the job first makes the table for its mark. The control sends the same DELETE with `roost sql DB`."""
import subprocess, sys
from fleet import BIN, Fleet, rows, verdict

fleet = Fleet(nodes=1)
roost = lambda *args: subprocess.run([BIN / "roost", *args], capture_output=True, text=True, env={"ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
assert roost("tenant", "quota", "acme", "--storage", "256KiB").returncode == 0
assert fleet.sql(0, "acme.1", "CREATE TABLE t(x)") == (200, [[]])
assert any(fleet.sql(0, "acme.1", f"INSERT INTO t {rows(1, 3000)}")[0] == 403 for _ in range(200))
ran = roost("sql", *(["acme.1"] if sys.argv[2:] == ["--control"] else ["--prefix", "acme."]), "DELETE FROM t WHERE rowid > 3")
verdict(ran.returncode == 0, f"exit code {ran.returncode} {ran.stderr[:100]}")
