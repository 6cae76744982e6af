"""`roost fleet set` changes only what it names. But while `settings` is missing, it starts from settings that demand nothing, in a new edition,
and running nodes adopt that: `--max-token-life 1h` makes tokens optional and the retention 0, which destroys the history.
With --control the object is not removed."""
import http.client, subprocess, sys, time
from fleet import BIN, KEYS, Fleet, verdict

fleet, reads = Fleet(), []


def roost(*words):
    return subprocess.run([BIN / "roost", *words], capture_output=True, text=True, cwd=fleet.dir,
                          env={**KEYS, "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}"}).stdout.strip()


roost("token", "keygen")
token = {"Authorization": "Bearer " + roost("token", "create", "--admin", "--expires-in", "30m")}
flags = "--keys", fleet.dir / "roost.pub", "--retain", "30d"
fleet.start(0, *flags, endpoint=fleet.proxy(lambda method, path: reads.append(path) if path.endswith("/settings") else None))
for statement in "CREATE TABLE t AS SELECT 'paid' AS x", "DELETE FROM t":
    assert fleet.sql(0, "a", statement, headers=token) == (200, [[]])
reads.clear()
while not reads:  # The node's next look is then 5 s away.
    time.sleep(0.1)
time.sleep(0.5)
if "--control" not in sys.argv:
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request("DELETE", "/repro/settings")
    assert connection.getresponse().status < 300
roost("fleet", "set", "--bucket", "s3://repro", "--max-token-life", "1h")
time.sleep(7)
shown = " ".join(roost("fleet", "show", "--bucket", "s3://repro").split())
assert fleet.sql(0, "a", "INSERT INTO t VALUES (1)", headers=token) == (200, [[]])
status = fleet.http(0, "GET", "/db/a/file?txid=1", headers=token)[0]
verdict(status == 200 and "required" in shown, f"a node has --keys and --retain 30d; the fleet has `{shown}`, and a state that is seconds old gets {status}")
