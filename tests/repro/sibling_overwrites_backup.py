"""Only an earlier release ($ROOST_OLD) has written a fleet's backup. A staging copy of that fleet then runs `roost backup` into it
by mistake, and must be refused. With --control this release wrote the backup."""
import os, subprocess, sys
from pathlib import Path
import fleet as harness, layout
from fleet import BIN, KEYS, Fleet, verdict

fleet, OLD = Fleet(), Path(os.environ["ROOST_OLD"]).resolve()
fleet.ports["bucket"] = fleet.bucket_port


def back_up(binaries, prefix):
    env = {**KEYS, "HOME": str(fleet.dir), "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}"}
    return subprocess.run([binaries / "roost", "backup", "--bucket", f"s3://repro/{prefix}", "--to", "s3://repro/vault"], env=env).returncode


def run_once(prefix, sql):
    fleet.start(prefix, bucket=f"s3://repro/{prefix}")
    status, results = fleet.sql(prefix, "a", sql)
    assert status == 200 and isinstance(results[0], list), results
    fleet.nodes[prefix].terminate()
    fleet.nodes[prefix].wait()
    return results[0]


harness.BIN = OLD
run_once("live", "CREATE TABLE t AS SELECT 'paid' AS x")
harness.BIN = BIN
assert back_up(BIN if "--control" in sys.argv else OLD, "live") == 0
for key in layout.sizes(lambda query: fleet.http("bucket", "GET", f"/repro{query}&prefix=live/")[1].decode()):
    content = fleet.http("bucket", "GET", f"/repro/{key}")[1]
    assert fleet.http("bucket", "PUT", f"/repro/{key.replace('live', 'staging', 1)}", content)[0] == 200
run_once("staging", "UPDATE t SET x = 'test'")
code = back_up(BIN, "staging")
kept = run_once("vault", "SELECT x FROM t")
verdict(kept == [["paid"]], f"the copy's run exits with {code}, and the original's backup then has {kept}")
