"""An import over a damaged database, as in docs/backup.md's "Restore one database", gets no time. So if the next write is
a mistake, `roost restore --at` a moment between the two gets HISTORY_EXPIRED, seconds into a retention of 24 hours."""
from datetime import datetime, timezone
import http.client, subprocess, sys, time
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


fleet.start(0, bucket="s3://repro/live")
assert fleet.sql(0, "agent-7", "CREATE TABLE t(x)", f"INSERT INTO t {rows(300, 3000)}")[0] == 200
assert fleet.http(0, "GET", "/db/agent-7/file")[0] == 200  # This makes a checkpoint, as falling asleep would.
stop(0)
assert roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault", "--endpoint", STORE)[0] == 0
if not CONTROL:
    store("DELETE", "/" + next(key for key in fleet.keys("live/") if "/layers/" in key))

fleet.start(1, bucket="s3://repro/live")
node, file = ("--url", f"http://127.0.0.1:{fleet.ports[1]}"), fleet.dir / "agent-7.sqlite"
assert roost("export", "agent-7", file, "--bucket", "s3://repro/vault", "--endpoint", STORE)[0] == 0
assert roost("import", "agent-7", file, *node)[0] == 0

time.sleep(3)
moment = datetime.now(timezone.utc).isoformat()
time.sleep(3)
assert fleet.sql(1, "agent-7", "DELETE FROM t")[0] == 200
code, text = roost("restore", "agent-7", "--at", moment, *node)
count = fleet.sql(1, "agent-7", "SELECT count(*) FROM t")[1][0][0][0]
verdict(count == "300", f"the restore exits {code}, and leaves {count} of 300 rows: {text}")
