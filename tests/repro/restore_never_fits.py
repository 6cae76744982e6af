"""An idle node of 256 MiB answers 429 for ever to a restore of a database of 50 MB, which it wrote itself and can export.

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
write("DELETE FROM t WHERE rowid = 1")
status, body = insist("GET", "/db/d/file")
assert status == 200, (status, body)
status, body = insist("POST", "/db/d/restore", json.dumps({"txid": 51}))
verdict(status == 200, f"undoing the last commit got {status} {body.decode()}")
