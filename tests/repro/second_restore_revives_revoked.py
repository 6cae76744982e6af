"""A restored fleet refuses a token that was revoked after its backup only by a cut-off time. If that fleet is restored in turn,
`--accept-earlier-tokens` clears the first cut-off too, although the operator has repeated every revocation made since that backup.
With --control the second restore is not followed by that command. With --earlier the release in $ROOST_OLD makes the second backup."""
import os, subprocess, sys, time
from pathlib import Path
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet()


def roost(*words, binaries=BIN):
    env = {**KEYS, "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}"}
    return subprocess.run([binaries / "roost", *words], capture_output=True, text=True, cwd=fleet.dir, env=env, check=True).stdout.strip()


def serve(prefix):
    for i in fleet.alive():
        fleet.kill(i)
    fleet.start(0, "--keys", fleet.dir / "roost.pub", bucket=f"s3://repro/{prefix}", env=KEYS | ({"ROOST_TEST_FORMAT": "4"} if "--earlier" in sys.argv else {}))


def thief():
    return fleet.sql(0, "a", "CREATE TABLE IF NOT EXISTS t(x)", headers={"Authorization": "Bearer " + stolen})[0]


roost("token", "keygen")
stolen = roost("token", "create", "--db", "a", "--expires-in", "90d")
serve("one")
assert thief() == 200
roost("backup", "--bucket", "s3://repro/one", "--to", "s3://repro/two")
roost("token", "revoke", stolen, "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--token", roost("token", "create", "--admin"))
serve("two")  # The operator issues new tokens, as step 3 allows.
assert thief() == 401
roost("backup", "--bucket", "s3://repro/two", "--to", "s3://repro/three", binaries=Path(os.environ["ROOST_OLD"]).resolve() if "--earlier" in sys.argv else BIN)
serve("three")
if "--control" not in sys.argv:  # Nothing has been revoked since this backup.
    roost("fleet", "set", "--bucket", "s3://repro/three", "--accept-earlier-tokens")
time.sleep(7)
verdict(thief() == 401, f"a token that was revoked before the backup, and that the backed-up fleet refused, gets {thief()}")
