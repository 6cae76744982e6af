"""docs/backup.md: a restored fleet "refuses every token from before the restore". Its first node stores its own wall clock as that time. If that
clock is ten minutes slow, a token that was revoked after the backup works again, for good and on every node. Needs libfaketime, for that one node."""
import glob, subprocess, sys
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet()
keys = "--keys", fleet.dir / "roost.pub"


def roost(*words):
    return subprocess.run([BIN / "roost", *words], cwd=fleet.dir, env=KEYS, check=True, capture_output=True, text=True).stdout.strip()


def thief(i):
    return fleet.sql(i, "acme.1", "CREATE TABLE IF NOT EXISTS t(x)", headers={"Authorization": "Bearer " + stolen})[0]


roost("token", "keygen")
admin, stolen = roost("token", "create", "--admin"), roost("token", "create", "--db", "acme.1", "--expires-in", "30d")
fleet.start(0, *keys, bucket="s3://repro/live")
assert thief(0) == 200
roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}")
roost("token", "revoke", stolen, "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--token", admin)
assert thief(0) == 401
fleet.kill(0)
faked = {"LD_PRELOAD": glob.glob("/usr/lib*/**/faketime/libfaketimeMT.so.1")[0], "FAKETIME_DONT_FAKE_MONOTONIC": "1",
         "FAKETIME": "+0" if "--control" in sys.argv else "-10m"}
fleet.start(1, *keys, bucket="s3://repro/vault", env=KEYS | faked)
fleet.nodes[1].terminate()
fleet.nodes[1].wait()
fleet.start(2, *keys, bucket="s3://repro/vault")
status = thief(2)
verdict(status == 401, f"the revoked token gets {status} from a node of the restored fleet whose clock is right")
