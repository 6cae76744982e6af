"""docs/bucket.md repairs a layer with "any copy" of it, and `verify` says to take it from a backup. But `roost backup` stores,
under the same key, only the front of the object, without the history behind the layer. Putting that back destroys
history that was sound: states that could be exported before the repair are DAMAGED after it, and `verify` still fails."""
import http.client, subprocess, sys
import layout
from fleet import BIN, KEYS, Fleet, rows, verdict

CONTROL = "--control" in sys.argv
fleet = Fleet()
STORE = f"http://127.0.0.1:{fleet.bucket_port}"


def roost(*words):
    done = subprocess.run([BIN / "roost", *map(str, words)], capture_output=True, text=True, timeout=120,
                          env={**KEYS, "HOME": str(fleet.dir), "TMPDIR": str(fleet.dir)})
    return done.returncode, (done.stdout + done.stderr).strip()


def stop(i):
    fleet.nodes[i].terminate()
    fleet.nodes[i].wait()


def store(method, key, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro" + key, body)
    reply = connection.getresponse()
    assert reply.status < 300, (method, key, reply.status)
    return reply.read()


def on_live(*words):
    return roost(*words, "--bucket", "s3://repro/live", "--endpoint", STORE)


def earlier():
    return on_live("export", "agent-7", fleet.dir / "earlier.sqlite", "--txid", 2)


fleet.start(0, bucket="s3://repro/live")
for sql in "CREATE TABLE t(x)", "INSERT INTO t VALUES ('early')", "DELETE FROM t", f"INSERT INTO t {rows(100, 3000)}":
    assert fleet.sql(0, "agent-7", sql)[0] == 200
assert fleet.http(0, "GET", "/db/agent-7/file")[0] == 200  # This makes a checkpoint, as falling asleep would.
stop(0)
assert on_live("backup", "--to", "s3://repro/vault")[0] == 0
[key] = [key for key in fleet.keys("live/") if "/layers/" in key and layout.copy_of(key, fleet.keys("vault/"))]
assert roost("backup", "get", key.removeprefix("live/"), fleet.dir / "part", "--bucket", "s3://repro/vault", "--endpoint", STORE)[0] == 0
sound, backed_up = store("GET", "/" + key), (fleet.dir / "part").read_bytes()
print(f"{key} has {len(sound)} bytes, and its copy in the backup {len(backed_up)}")

store("PUT", "/" + key, sound[:50_000] + bytes([sound[50_000] ^ 1]) + sound[50_001:])  # One bit of one page.
code, advice = on_live("verify")
assert code == 7 and key.removeprefix("live/") in advice, advice
print(advice)
assert earlier()[0] == 0

store("PUT", "/" + key, sound if CONTROL else backed_up)
checked, exported = on_live("verify"), earlier()
verdict(checked[0] == exported[0] == 0, f"after the repair verify exits {checked[0]}, and an export of txid 2 gives {exported}")
