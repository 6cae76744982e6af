"""In a fleet that was restored from a backup, a node of an earlier release ($ROOST_OLD) replaces a database whose record is damaged.
`roost_epoch()` must not fall. With --control that node has this release."""
import os, subprocess, sys
from pathlib import Path
import fleet as harness, layout
from fleet import BIN, KEYS, Fleet, verdict

fleet, OLD = Fleet(), Path(os.environ["ROOST_OLD"]).resolve()
fleet.ports["bucket"] = fleet.bucket_port


def stop():
    fleet.nodes[0].terminate()
    fleet.nodes[0].wait()


def epoch():
    return int(fleet.sql(0, "a", "INSERT INTO t VALUES (1) RETURNING roost_epoch()")[1][0][0][0])


harness.BIN = OLD
fleet.start(0, bucket="s3://repro/live")
assert fleet.sql(0, "a", "CREATE TABLE t(x)") == (200, [[]])
env = {**KEYS, "HOME": str(fleet.dir), "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}"}
subprocess.run([BIN / "roost", "backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault"], env=env, check=True)
stop()

harness.BIN = BIN if "--control" in sys.argv else OLD
fleet.start(0, bucket="s3://repro/vault")
before, file = epoch(), fleet.http(0, "GET", "/db/a/file")[1]
stop()
stored = layout.sizes(lambda query: fleet.http("bucket", "GET", f"/repro{query}&prefix=vault/")[1].decode())
[record] = [key for key in stored if layout.selects(layout.RECORDS, key.removeprefix("vault/"))]
assert fleet.http("bucket", "PUT", f"/repro/{record}", b"damaged")[0] == 200
fleet.start(0, bucket="s3://repro/vault")
assert any(fleet.http(0, "PUT", "/db/a/file", file)[0] == 200 for _ in range(5))
after = epoch()
verdict(after > before, f"the repair takes the epoch from {before} to {after}")
