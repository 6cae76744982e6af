"""The store's clock is ten minutes fast for one commit, and is then put right. That database's commits go on being stamped in the future. With
every clock right, a restore to a second ago must then give that state, or be refused and change nothing. The node's clock was never wrong.

Needs libfaketime, which is applied to the test bucket alone.
"""
import datetime, glob, json, sys, time
from fleet import Fleet, verdict

fleet = Fleet()
clock, bucket = fleet.dir / "clock", fleet.processes[0]
clock.write_text("+0")
bucket.kill()
bucket.wait()
fleet.spawn("bucket", bucket.args, {"LD_PRELOAD": glob.glob("/usr/lib*/**/faketime/libfaketimeMT.so.1")[0], "FAKETIME_TIMESTAMP_FILE": str(clock),
                                    "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
for row, offset in enumerate(["+0", "+0" if "--control" in sys.argv else "+10m", "+0"], 1):
    clock.write_text(offset)
    time.sleep(2.2)
    # A node reads the store's clock when it starts, and then every minute. Restarting only saves that wait.
    if row > 1:
        fleet.nodes[0].terminate()
        fleet.nodes[0].wait()
    fleet.start(0)
    assert fleet.sql(0, "db", "CREATE TABLE IF NOT EXISTS t(x)", f"INSERT INTO t VALUES ({row})")[0] == 200
time.sleep(3)
before_the_mistake = datetime.datetime.now(datetime.timezone.utc).isoformat()
time.sleep(1)
assert fleet.sql(0, "db", "DELETE FROM t")[0] == 200
status, said = fleet.http(0, "POST", "/db/db/restore", json.dumps({"at": before_the_mistake}))
assert status == 200 or "clock" in str(said), said
[[[found]]] = fleet.sql(0, "db", "SELECT group_concat(x) FROM t")[1]
verdict((status, found) in [(200, "1,2,3"), (400, None)], f"the restore to when the rows were 1,2,3 got {status}, and left {found}")
