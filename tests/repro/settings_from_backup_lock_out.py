"""For a damaged `settings`, the commands say "Restore that object from a backup". A backup's `settings` are not the original's. Put back,
they make the live fleet refuse every token that it had issued.
With --control the operator puts back the fleet's own copy, as from the bucket's versions."""
import http.client, subprocess, sys
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet()
LIVE = "s3://repro/live"


def roost(*words):
    done = subprocess.run([BIN / "roost", *words], capture_output=True, text=True, cwd=fleet.dir,
                          env={**KEYS, "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}"})
    return done.returncode, (done.stderr if done.returncode else done.stdout).strip()


def store(method, key, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro/" + key, body)
    reply = connection.getresponse()
    assert reply.status < 300
    return reply.read()


roost("token", "keygen")
token = {"Authorization": "Bearer " + roost("token", "create", "--db", "a")[1]}
fleet.start(0, "--keys", fleet.dir / "roost.pub", bucket=LIVE)
assert fleet.sql(0, "a", "CREATE TABLE t(x)", headers=token) == (200, [[]])
assert roost("backup", "--bucket", LIVE, "--to", "s3://repro/vault")[0] == 0
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
fleet.restore("s3://repro/vault", "s3://repro/restored")
copy = store("GET", "live/settings" if "--control" in sys.argv else "restored/settings")
store("PUT", "live/settings", b"junk" * 20)
advice = roost("fleet", "show", "--bucket", LIVE)[1]
if "backup" not in advice:
    verdict(True, advice)
store("PUT", "live/settings", copy)
fleet.start(0, "--keys", fleet.dir / "roost.pub", bucket=LIVE)
status = fleet.sql(0, "a", "SELECT 1", headers=token)[0]
verdict(status == 200, f"told `{advice}` After that a valid token gets {status}")
