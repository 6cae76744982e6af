"""Once anybody has been told that one of a database's leases has lapsed, every provisional step and quick read of that database waits
for all other clients' commits, for as long as the lease stays lapsed and the database awake. Provisional transactions fall from hundreds
a second to nine. With --control the lease lapses too, but nobody asks."""
import json, sys, time
from fleet import Fleet, each, verdict

CONTROL = "--control" in sys.argv


def call(method, path, body=None, headers=None):
    status, reply = fleet.http(0, method, path, body and json.dumps(body), headers)
    return status, json.loads(reply)


def measure():
    end, commits, reads, provisional = time.time() + 5, [], [], {"Roost-Read": "provisional"}
    run = lambda *sql: [{"type": "execute", "stmt": {"sql": it}} for it in sql]

    def work(k):
        while time.time() < end:
            if k == 0:
                began = time.time()
                assert fleet.sql(0, "a", "SELECT x FROM t", headers={"Roost-Read": "quick"})[0] == 200
                reads.append(time.time() - began)
                time.sleep(0.05)
                continue
            baton = call("POST", "/db/a/v3/pipeline", {"requests": run("BEGIN IMMEDIATE", "SELECT x FROM t")}, provisional)[1]["baton"]
            assert call("POST", "/db/a/v3/pipeline", {"baton": baton, "requests": run("UPDATE t SET x = x + 1", "COMMIT") + [{"type": "close"}]}, provisional)[0] == 200
            commits.append(time.time())
    each(work, range(31))
    return sum(it < end for it in commits) / 5, sorted(reads)[len(reads) // 2] * 1000


fleet = Fleet("--latency", "s3", nodes=1)
assert fleet.sql(0, "a", "CREATE TABLE t(x)", "INSERT INTO t VALUES (0)")[0] == 200
assert call("POST", "/db/a/lease", {"name": "run", "ttl": "1s"})[0] == 200
before = measure()
if not CONTROL:
    assert call("POST", "/due?wait=20s")[1]["due"][0]["lease"]  # GET /db/a/lease?name=run does the same.
time.sleep(2)
after = measure()
verdict(after[0] > before[0] / 3, f"provisional commits a second went from {before[0]:.0f} to {after[0]:.0f}, and a quick read from {before[1]:.1f} to {after[1]:.1f} ms")
