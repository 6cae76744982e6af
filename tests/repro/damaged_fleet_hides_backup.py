"""If one bit of a backup's `fleet` object is damaged, the commands look for its databases under the keys of format 3.
`export --bucket` then says that a sound database does not exist, and `list` gives no names, with exit code 0.
With the same damage, a prefix in which nodes have run gives up its databases."""
import http.client, subprocess, sys
from fleet import BIN, KEYS, Fleet, verdict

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
assert fleet.sql(0, "agent-7", "CREATE TABLE t(x)")[0] == 200
stop(0)
assert roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault", "--endpoint", STORE)[0] == 0

prefix = "live" if CONTROL else "vault"
sound = store("GET", f"/{prefix}/fleet")
store("PUT", f"/{prefix}/fleet", sound[:20] + bytes([sound[20] ^ 1]) + sound[21:])

place = "--bucket", f"s3://repro/{prefix}", "--endpoint", STORE
exported, listed = roost("export", "agent-7", fleet.dir / "agent-7.sqlite", *place), roost("list", *place)
verdict(exported[0] != 3 and (listed[0] != 0 or "agent-7" in listed[1]), f"export gives {exported}, and list {listed}")
