"""A backup that this release has written is restored with the earlier release in $ROOST_OLD (f8073616), and serves. When that fleet is
upgraded, however much later, the first new node takes its own start for the restore, and refuses every token issued since the real one.
With --control the fleet is restored with this release."""
import os, subprocess, sys, time
from pathlib import Path
import fleet as harness
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet()


def roost(*words):
    return subprocess.run([BIN / "roost", *words], capture_output=True, text=True, check=True, cwd=fleet.dir,
                          env={**KEYS, "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}"}).stdout.strip()


def restart(binaries, prefix):
    for node in fleet.nodes.values():
        node.terminate()
        node.wait()
    harness.BIN = binaries
    fleet.start(0, "--keys", fleet.dir / "roost.pub", bucket=f"s3://repro/{prefix}")


roost("token", "keygen")
restart(BIN, "live")
roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault")
restart(BIN if "--control" in sys.argv else Path(os.environ["ROOST_OLD"]).resolve(), "vault")
time.sleep(2)
token = {"Authorization": "Bearer " + roost("token", "create", "--db", "a")}
assert fleet.sql(0, "a", "CREATE TABLE t(x)", headers=token) == (200, [[]])
restart(BIN, "vault")
status = fleet.sql(0, "a", "SELECT * FROM t", headers=token)[0]
verdict(status == 200, f"after the upgrade, a token that was made after the restore gets {status}")
