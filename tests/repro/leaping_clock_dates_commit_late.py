"""A node's steady clocks jump 25 s ahead. It acknowledges a commit, and is killed, or with `drained` is stopped with SIGTERM, before its next
reading of the store's clock. A restore to 5 s after that acknowledgement then answers 200 and drops the commit. The store's clock and every
wall clock were right. With `--control` no clock jumps.

Breaks docs/history.md: "If a wrong clock could make it name another state, it is refused".
"""
import datetime, json, sys, time
from fleet import Fleet, StoppedClock, verdict

# On a slow machine the node may happen to read the store's clock in between, so there are three tries.
for _ in range(3):
    fleet = Fleet()
    clock = StoppedClock(fleet)
    fleet.start(0, env=clock.env)
    assert fleet.sql(0, "db", "CREATE TABLE t AS SELECT 1 AS x")[0] == 200
    clock.hide(0 if "--control" in sys.argv else 2**64 - 25 * 10**9)
    time.sleep(3)
    assert any(fleet.sql(0, "db", "UPDATE t SET x = 2")[0] == 200 for _ in range(5))
    fleet.nodes[0].terminate() if "drained" in sys.argv else fleet.nodes[0].kill()
    time.sleep(5)
    afterwards = datetime.datetime.now(datetime.timezone.utc).isoformat()
    fleet.nodes[0].wait()
    fleet.start(1)
    status, said = fleet.http(1, "POST", "/db/db/restore", json.dumps({"at": afterwards}))
    assert status in (200, 400), said
    [[[found]]] = fleet.sql(1, "db", "SELECT x FROM t")[1]
    fleet.stop()
    if found != "2":
        break
verdict(found == "2", f"a restore to 5 s after x = 2 was acknowledged got {status}, and left x = {found}")
