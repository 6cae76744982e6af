"""A database has lost a layer of its latest state, and its earlier states are sound. An import over it throws those away
with no warning, although docs/history.md says that an import can be undone and only a deletion takes the history."""
import sqlite3
import http.client, subprocess, sys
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


def put(i, count):
    file = fleet.dir / f"{count}.sqlite"
    sqlite3.connect(file).executescript(f"CREATE TABLE t(x); INSERT INTO t {rows(count, 3000)}")
    assert fleet.http(i, "PUT", "/db/agent-7/file", file.read_bytes())[0] == 200


def export_first():
    return roost("export", "agent-7", fleet.dir / "first.sqlite", "--txid", 1, "--bucket", "s3://repro/live", "--endpoint", STORE)


def layers():
    return {key for key in fleet.keys("live/") if "/layers/" in key}


fleet.start(0, bucket="s3://repro/live")
put(0, 2000)
assert fleet.sql(0, "agent-7", f"INSERT INTO t {rows(100, 3000)}")[0] == 200
assert fleet.http(0, "GET", "/db/agent-7/file")[0] == 200  # This makes a checkpoint, as falling asleep would.
sound = layers()
assert fleet.sql(0, "agent-7", f"INSERT INTO t {rows(60, 3000)}")[0] == 200
assert fleet.http(0, "GET", "/db/agent-7/file")[0] == 200
stop(0)
if not CONTROL:
    for key in layers() - sound:
        store("DELETE", "/" + key)

fleet.start(1, bucket="s3://repro/live")
assert export_first()[0] == 0
print("through a node:", fleet.http(1, "GET", "/db/agent-7/file?txid=1")[0])
put(1, 1)
code, text = export_first()
verdict(code == 0, f"transaction 1 could be exported before the import, and now gives exit code {code}: {text}")
