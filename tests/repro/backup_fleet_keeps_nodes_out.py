"""`fleet` is lost, and the operator does just what `roost verify` says. A backup's `fleet` has another secret, so unless the advice
is to stop every node, one that restarts later cannot join its running peers."""
import http.client, subprocess, time
from fleet import BIN, KEYS, Fleet, verdict

fleet, LIVE, NODES = Fleet(), "s3://repro/live", range(3)


def roost(*words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BIN / "roost", *words, "--bucket", LIVE, "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"], capture_output=True, text=True, env=KEYS)


def store(method: str, path: str, body: bytes | None = None) -> bytes:
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro" + path, body)
    return connection.getresponse().read()


def stop(node: int) -> None:
    fleet.nodes[node].terminate()
    fleet.nodes[node].wait()


for node in NODES:
    fleet.start(node, bucket=LIVE)
assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
assert roost("backup", "--to", "s3://repro/vault").returncode == 0
store("DELETE", "/live/fleet")
advice = roost("verify").stderr.strip()
assert "a backup" in advice, advice
stopped = NODES if "stop every node" in advice else range(0)
for node in stopped:
    stop(node)
fleet.restore("s3://repro/vault", "s3://repro/restored")
store("PUT", "/live/fleet", store("GET", "/restored/fleet"))
for node in stopped:
    fleet.start(node, bucket=LIVE)
assert roost("verify").returncode == roost("backup", "--to", "s3://repro/vault").returncode == 0
stop(0)
fleet.start(0, bucket=LIVE, wait=False)
deadline = time.time() + 60
while fleet.http(0, "GET", "/ready")[0] != 200 and time.time() < deadline:
    time.sleep(0.2)
got = fleet.http(0, "GET", "/ready")[0], fleet.sql(0, "a", "INSERT INTO t VALUES (1)")[0]
verdict(got == (200, 200), f"told {advice!r}; after a later restart, /ready and a write get {got}")
