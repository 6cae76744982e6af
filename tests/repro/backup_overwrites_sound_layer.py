"""`roost backup` overwrites the backup's sound copy of a layer with the original's damaged one, if the database has had a
`roost restore` since the last run. It says "the backup keeps any earlier copy", but the only sound copy is gone."""
import http.client, json, subprocess, sys, time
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


def backup():
    return roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault", "--endpoint", STORE)


def export_from_backup():
    return roost("export", "agent-7", fleet.dir / "agent-7.sqlite", "--bucket", "s3://repro/vault", "--endpoint", STORE)


fleet.start(0, "--retain", "20s", bucket="s3://repro/live")
assert fleet.sql(0, "agent-7", "CREATE TABLE t(x)", f"INSERT INTO t {rows(300, 3000)}")[0] == 200
assert fleet.http(0, "GET", "/db/agent-7/file")[0] == 200  # This makes a checkpoint, as falling asleep would.
txid = json.loads(fleet.http(0, "GET", "/db/agent-7")[1])["txid"]
assert backup()[0] == 0 and export_from_backup()[0] == 0

time.sleep(6)  # A quarter of the retention, so that the restore keeps the layer.
assert fleet.sql(0, "agent-7", "INSERT INTO t VALUES ('a mistake')")[0] == 200
if not CONTROL:
    code, text = roost("restore", "agent-7", "--txid", txid, "--url", f"http://127.0.0.1:{fleet.ports[0]}")
    assert code == 0, text

[key] = [key for key in fleet.keys("live/") if "/layers/" in key and layout.copy_of(key, fleet.keys("vault/"))]
sound = store("GET", "/" + key)
store("PUT", "/" + key, sound[:50_000] + bytes([sound[50_000] ^ 1]) + sound[50_001:])  # One bit, in the original only.

print(backup())
code, text = export_from_backup()
verdict(code == 0, f"the backup could be exported before this run, and now gives exit code {code}: {text}")
