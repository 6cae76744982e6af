"""What a restored fleet cannot know. With no argument, a tenant is suspended after the last backup, and is given a new token after the restore.
With `copy`, the backup is another tool's copy of the stopped fleet, and a token is revoked after it."""
import http.client, re, subprocess, sys, urllib.parse
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet()
keys = "--keys", fleet.dir / "roost.pub"


def roost(*words):
    return subprocess.run([BIN / "roost", *words], cwd=fleet.dir, env=KEYS, check=True, capture_output=True, text=True).stdout.strip()


def store(method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, path, body)
    reply = connection.getresponse()
    assert reply.status == 200
    return reply.read()


roost("token", "keygen")
admin, token = roost("token", "create", "--admin"), roost("token", "create", "--db", "a", "--tenant", "acme")
fleet.start(0, *keys, bucket="s3://repro/live")
assert fleet.sql(0, "a", "CREATE TABLE t(x)", headers={"Authorization": "Bearer " + token}) == (200, [[]])
if "copy" in sys.argv:
    fleet.nodes[0].terminate()
    fleet.nodes[0].wait()
    for key in map(urllib.parse.quote, re.findall("<Key>live/(.*?)</Key>", fleet.listing())):
        store("PUT", "/repro/vault/" + key, store("GET", "/repro/live/" + key))
    fleet.start(0, *keys, bucket="s3://repro/live")
else:
    roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}")
stop = ("token", "revoke", token) if "copy" in sys.argv else ("tenant", "suspend", "acme")
roost(*stop, "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--token", admin)
fleet.kill(0)
if "copy" in sys.argv:
    roost("fleet", "adopt", "--bucket", "s3://repro/vault", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}")
fleet.start(1, *keys, bucket="s3://repro/vault")
if "copy" not in sys.argv:
    token = roost("token", "create", "--db", "a", "--tenant", "acme")
read = fleet.sql(1, "a", "SELECT * FROM t", headers={"Authorization": "Bearer " + token})
verdict(read[0] in (401, 403), f"a caller that the original had stopped gets {read} from the restored fleet")
