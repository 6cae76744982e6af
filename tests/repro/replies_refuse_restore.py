"""An idle node of 256 MiB refuses to restore a tiny database that has 10 MB of kept replies, or with `large` 100 MB."""
from fleet import *

fleet, writes = Fleet(), 1000 if "large" in sys.argv else 100
fleet.start(0, "--memory-mb", 2048 if "large" in sys.argv else 256)
assert fleet.http(0, "PUT", "/tenants/q/quota", '{"bytes": 1000000000}')[0] == 200
fleet.sql(0, "q.a", "CREATE TABLE t(x)")


def write(key: int) -> tuple[int, object]:
    for _ in range(20):
        reply = fleet.sql(0, "q.a", "INSERT INTO t VALUES (1)", "SELECT randomblob(100000)", headers={"Idempotency-Key": f"k{key}"})
        if reply[0] == 200:
            break
    assert reply[0] == 200, reply
    return reply


first = [write(key) for key in range(writes)][0]
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
fleet.start(0, "--memory-mb", 256)
for _ in range(5):
    status, reply = fleet.http(0, "POST", "/db/q.a/restore", '{"txid": 20}')
    if status != 429:
        break
    time.sleep(1)
assert status != 200 or write(0) == first, "the restore lost a reply"
verdict(status == 200, f"the restore got {status} {reply[:150]}")
