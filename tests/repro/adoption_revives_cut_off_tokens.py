"""A token is revoked after a backup, and the restored fleet refuses it by its cut-off. That fleet is stopped, copied and adopted.
`--accept-earlier-tokens` on the copy then revives the token, though nothing was revoked since the copy (M119, and that flag's help).
`adopt` overwrites `tokens_from_s` and, unlike a backup, keeps the old cut-off nowhere: `backup/source` still has the first fleet's.
With --control the second move is a backup and a restore, followed by the same command."""
import subprocess, sys, time
from fleet import BIN, KEYS, Fleet, each, verdict

fleet = Fleet()


def roost(*words):
    endpoint = ["--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"] * ("--bucket" in words)
    return subprocess.run([BIN / "roost", *words, *endpoint], capture_output=True, text=True, cwd=fleet.dir, env=KEYS, check=True).stdout.strip()


def serve(prefix):
    fleet.start(0, "--keys", fleet.dir / "roost.pub", bucket=f"s3://repro/{prefix}")


def stop():
    fleet.nodes[0].terminate()
    fleet.nodes[0].wait()


def thief():
    return fleet.sql(0, "a", "CREATE TABLE IF NOT EXISTS t(x)", "INSERT INTO t VALUES (1)", headers={"Authorization": "Bearer " + stolen})[0]


roost("token", "keygen")
stolen = roost("token", "create", "--db", "a", "--expires-in", "90d")
serve("one")
assert thief() == 200
roost("backup", "--bucket", "s3://repro/one", "--to", "s3://repro/vault")
roost("token", "revoke", stolen, "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--token", roost("token", "create", "--admin"))
stop()
roost("backup", "restore", "--bucket", "s3://repro/vault", "--to", "s3://repro/two")
serve("two")  # The operator issues new tokens, as step 6 allows.
assert thief() == 401
stop()
if "--control" in sys.argv:
    roost("backup", "--bucket", "s3://repro/two", "--to", "s3://repro/vault2")
    roost("backup", "restore", "--bucket", "s3://repro/vault2", "--to", "s3://repro/three")
else:
    each(lambda key: fleet.ask_bucket("PUT", "/repro/three" + key[3:], fleet.ask_bucket("GET", "/repro/" + key)[1]), fleet.keys("two/"))
    roost("fleet", "adopt", "--bucket", "s3://repro/three")
serve("three")
assert thief() == 401
roost("fleet", "set", "--bucket", "s3://repro/three", "--accept-earlier-tokens")  # Nothing has been revoked since the copy.
time.sleep(7)
status = thief()
verdict(status == 401, f"a write with a token that was revoked, and that the copied fleet refused, gets {status}")
