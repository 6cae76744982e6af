"""A read must wait for the bucket unless it or its node asks for a quick one, whichever release forwards it to its owner.
Every request to the bucket is delayed here, so a read that is answered sooner has trusted a clock. Needs $ROOST_OLD, of format 4."""
import os, time
from pathlib import Path
import fleet as harness
from fleet import BIN, Fleet, each, verdict

DELAY_S = 0.2
OLD, NEW, QUICK = range(3)
fleet = Fleet()
slow = fleet.proxy(lambda *_: time.sleep(DELAY_S))
harness.BIN = Path(os.environ["ROOST_OLD"]).resolve()
fleet.start(OLD, endpoint=slow)
harness.BIN = BIN
fleet.start(NEW, endpoint=slow)
fleet.start(QUICK, env={**harness.KEYS, "ROOST_QUICK_READS": "1"}, endpoint=slow)
time.sleep(3)
names = [fleet.databases_on(owner, 1, f"db{owner}-")[0] for owner in (OLD, NEW, QUICK)]


def is_wrong(case):
    via, owner, mode, is_sql, must_wait = case
    headers, times = {"Roost-Read": mode} if mode else {}, []
    for _ in range(8):
        began = time.monotonic()
        reply = fleet.sql(via, names[owner], "SELECT x FROM t", headers=headers) if is_sql else fleet.http(via, "GET", f"/db/{names[owner]}", headers=headers)
        assert reply[0] == 200
        times.append(time.monotonic() - began)
    return (min(times) >= DELAY_S) != must_wait


ways = [(OLD, NEW, None, True), (NEW, NEW, None, True), (NEW, QUICK, None, True), (QUICK, QUICK, "strict", True),
        (NEW, NEW, "quick", False), (QUICK, NEW, None, False), (OLD, QUICK, None, True), (NEW, OLD, None, True), (QUICK, OLD, None, False)]
cases = [(via, owner, mode, is_sql, waits) for via, owner, mode, waits in ways for is_sql in (True, False)]
wrong = [case for case, is_so in zip(cases, each(is_wrong, cases), strict=True) if is_so]
verdict(not wrong, f"of {len(cases)} ways to read, these waited when they should not, or the reverse: {wrong}")
