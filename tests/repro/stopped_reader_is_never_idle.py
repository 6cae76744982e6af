"""A database that is awake only for reads when its node stops keeps that dead owner in its record. No sweep releases it, so `list --long` says `awake`,
and `delete --idle` passes it over, until someone uses it again. `--retain 0` stands for a database whose history has expired.
With --control the node is not restarted."""
import subprocess, sys, time
from fleet import BIN, Fleet, verdict

fleet = Fleet()


def roost(*words):
    return subprocess.run([BIN / "roost", *words, "--url", f"http://127.0.0.1:{fleet.ports[0]}"], capture_output=True, text=True, cwd=fleet.dir, check=True).stdout


fleet.start(0, "--retain", "0")
(fleet.dir / "dump.sql").write_text("CREATE TABLE t(x);")
roost("import", "trial-1", "dump.sql")
for _ in range(10):
    assert fleet.sql(0, "trial-1", "SELECT * FROM t") == (200, [[]])
assert "awake" in roost("list", "--long")
if "--control" not in sys.argv:
    fleet.nodes[0].terminate()
    fleet.nodes[0].wait()
    fleet.start(0, "--retain", "0")
began = time.time()
while not (deleted := roost("delete", "--prefix", "trial-", "--idle", "1s", "--yes")) and time.time() < began + 420:
    time.sleep(5)
verdict(bool(deleted), f"after {time.time() - began:.0f} s with no use, the listing has {roost('list', '--long').split()}")
