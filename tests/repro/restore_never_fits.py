"""An idle node of 256 MiB must export, fork and restore an earlier state of a database of 50 MB, which it wrote itself.

No fault is needed. With --control the node has 1 GiB.
"""
from fleet import *

fleet = Fleet("--latency", "express")
fleet.start(0, "--memory-mb", 1024 if "--control" in sys.argv else 256)


def write(sql):
    for _ in range(60):
        if (answer := fleet.sql(0, "d", sql))[0] != 429:
            break
        time.sleep(0.5)
    assert answer == (200, [[]]), answer


def insist(*request):
    for _ in range(6):
        status, body = fleet.http(0, *request)
        if status != 429:
            break
        time.sleep(3)
    return status, body


write("CREATE TABLE t(x)")
for _ in range(50):
    write("INSERT INTO t " + rows(10, 100_000))
write("UPDATE t SET x = 'short' WHERE rowid % 50 = 0")
status, earlier = insist("GET", "/db/d/file")
assert status == 200, (status, earlier)
write("DELETE FROM t WHERE rowid = 1")
changes = [insist("POST", "/db/d/fork", json.dumps({"to": "f", "txid": 52})), insist("POST", "/db/d/restore", json.dumps({"txid": 52}))]
files = [insist("GET", path) for path in ("/db/d/file?txid=52", "/db/f/file", "/db/d/file")]
verdict(all(status == 200 for status, _ in changes) and files == [(200, earlier)] * 3,
        f"a fork and a restore got {changes}; the earlier state, the fork and the restored one got {[(status, body == earlier) for status, body in files]}")
