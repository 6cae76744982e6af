"""On a fleet that was upgraded to format 4, however long ago, the manual's own `restore --at '... ago'` cannot undo a database's first write since then.
It gets HISTORY_EXPIRED for a time well after the upgrade, and after the claim at which that database's history is to begin.
$ROOST_OLD has the binaries of a release of format 3. In the control the database is woken by a write, and not by a read."""
import os, subprocess, sys, time
from pathlib import Path
import fleet as harness
from fleet import BIN, KEYS, Fleet, verdict

CONTROL = sys.argv[2:] == ["--control"]
fleet = Fleet()
roost = lambda *args: subprocess.run([BIN / "roost", *args], capture_output=True, text=True, timeout=100, env={
    **KEYS, "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}", "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
harness.BIN = Path(os.environ["ROOST_OLD"]).resolve()
fleet.start(0)
harness.BIN = BIN
assert fleet.sql(0, "agent-7", "CREATE TABLE t(x)", "INSERT INTO t VALUES ('precious')") == (200, [[], []])
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
assert roost("upgrade", "--bucket", "s3://repro").returncode == 0
fleet.start(0)
assert roost("sql", "agent-7", "CREATE TABLE other(x)" if CONTROL else "SELECT roost_owner()").returncode == 0
time.sleep(4)
assert roost("sql", "agent-7", "DELETE FROM t").returncode == 0
undone = roost("restore", "agent-7", "--at", "2s ago")
found = fleet.sql(0, "agent-7", "SELECT x FROM t")[1][0]
verdict(found == [["precious"]], f"exit code {undone.returncode}, and the rows are {found}. {undone.stderr.strip()}")
