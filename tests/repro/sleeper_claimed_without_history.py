"""After `roost upgrade`, "a database's history begins when it is next claimed". But a node learns of the upgrade only seconds after the command has
returned, and a sleeper that it claims meanwhile gets no history. So a DELETE, or an import, that follows the upgrade cannot be undone.
$ROOST_OLD has the binaries of a release of format 3. The control waits 10 s after the upgrade."""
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
names = ["agent-1", "agent-2"]
for name in names:
    assert fleet.sql(0, name, "CREATE TABLE t(x)", "INSERT INTO t VALUES ('precious')") == (200, [[], []])
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
fleet.start(0)
for name in names:  # An import leaves its database asleep, at transaction 2, which saves waiting a minute.
    assert fleet.http(0, "PUT", f"/db/{name}/file", fleet.http(0, "GET", f"/db/{name}/file")[1])[0] == 200
    assert all(part in fleet.http(0, "GET", f"/db/{name}")[1] for part in (b'"owner":null', b'"txid":2'))
(fleet.dir / "wrong.sql").write_text("CREATE TABLE t(x);")
assert roost("upgrade", "--bucket", "s3://repro").returncode == 0
time.sleep(10 * CONTROL)
assert roost("sql", "agent-1", "DELETE FROM t").returncode == 0
assert roost("import", "agent-2", fleet.dir / "wrong.sql").returncode == 0
undone = [roost("restore", name, "--txid", "2") for name in names]
found = [fleet.sql(0, name, "SELECT x FROM t")[1][0] for name in names]
verdict(found == [[["precious"]]] * 2, f"after the restores the rows are {found}. {undone[0].stderr.strip()}")
