"""Writes are to assume nothing about clocks. But a keyless write that changes no page of its owner's copy is acknowledged on the read lease
alone. An owner that was replaced in a pause which its clock did not count so acknowledges an UPDATE of one row, and that write is lost.

Needs a C compiler. A preloaded library hides the pause from that one process. (libfaketime misses the clock that Roost reads.)
"""
import signal, sys, time
from fleet import Fleet, StoppedClock, verdict

fleet = Fleet("--latency", "cloud")
clock = StoppedClock(fleet)
fleet.start(0, env=clock.env)
assert fleet.sql(0, "db", "CREATE TABLE t(x)", "INSERT INTO t VALUES ('off')")[0] == 200

fleet.nodes[0].send_signal(signal.SIGSTOP)
time.sleep(0.05)
paused = time.monotonic_ns()
fleet.start(1)
assert fleet.sql(1, "db", "UPDATE t SET x = 'on'")[0] == 200
if "--control" not in sys.argv:
    clock.hide(time.monotonic_ns() - paused)
fleet.nodes[0].send_signal(signal.SIGCONT)
written = fleet.sql(0, "db", "UPDATE t SET x = 'off' RETURNING x", "SELECT changes()")
read = fleet.sql(1, "db", "SELECT x FROM t", headers={"Roost-Read": "strict"})
assert read[0] == 200
verdict(written[0] != 200 or read[1] == [[["off"]]], f"the last write got {written}, and a strict read after it {read}")
