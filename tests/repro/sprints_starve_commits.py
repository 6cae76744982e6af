"""Three commits of 2 MB are sent at once to a fleet of two, on a bucket of 1.5 MB/s that has no fault. The nodes' sprints, which are to find out why
those writes are slow, then take most of the link. No commit is acknowledged in 40 s. The control has one node, which needs about 13 s for all.
"""
import sys, time
from fleet import Fleet, each, rows, verdict

PATIENCE_S = 40
fleet = Fleet("--latency", "cloud", "--total-mb-s", "1.5", nodes=1 if "--control" in sys.argv else 2)
names = ["d0", "d1", "d2"]
assert all(fleet.sql(0, name, "CREATE TABLE t(x)")[0] == 200 for name in names)
began = time.monotonic()


def commit(name):
    while (left_s := began + PATIENCE_S - time.monotonic()) > 0:
        if fleet.sql(0, name, "INSERT INTO t " + rows(500, 4000), headers={"Idempotency-Key": "once"}, timeout=left_s) == (200, [[]]):
            return round(time.monotonic() - began)
        time.sleep(0.5)


took = each(commit, names)
verdict(None not in took, f"the link needs 4 s for the three commits; within {PATIENCE_S} s they were acknowledged after {took} s")
