"""After damage has taken a database's keys, a repeat gets KEYS_LOST for twenty minutes. Those are counted on wall clocks. So if the node that
restored it had a slow clock, which is then put right, the notice is over at once, and a repeat applies a second time within seconds.

Needs libfaketime, which is applied to that one node.
"""
import glob, re, sys, time
from fleet import KEYS, Fleet, verdict

fleet = Fleet()
fleet.ports["bucket"], clock = fleet.bucket_port, fleet.dir / "clock"
clock.write_text("+0" if "--control" in sys.argv else "-30m")
faked = {"LD_PRELOAD": glob.glob("/usr/lib*/**/faketime/libfaketimeMT.so.1")[0], "FAKETIME_TIMESTAMP_FILE": str(clock),
         "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def pay():
    return fleet.sql(0, "db", "INSERT INTO t VALUES ('paid')", headers={"Idempotency-Key": "pay"})[0]


fleet.start(0)
assert fleet.sql(0, "db", "CREATE TABLE t(x)")[0] == pay() == 200
backup = fleet.http(0, "GET", "/db/db/file")[1]
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
[record] = re.findall(r"<Key>([^<]*entities/[^<]*)<", fleet.listing())
assert fleet.http("bucket", "PUT", f"/repro/{record}", fleet.http("bucket", "GET", f"/repro/{record}")[1][:-9] + b"bit rot!!")[0] == 200
fleet.start(0, env=KEYS | faked)
assert pay() == 500
assert fleet.http(0, "PUT", "/db/db/file", backup)[0] == 200
clock.write_text("+0")
time.sleep(2.2)
again = pay()
[[[count]]] = fleet.sql(0, "db", "SELECT count(*) FROM t")[1]
verdict(count == "1", f"the repeat got {again}, and the table has {count} of its row")
