"""An owner of an earlier release ($ROOST_OLD) is frozen together with its clock, and a node of this release takes its database over and
acknowledges a write. The first then wakes with no news from the bucket, and must not answer `GET /db/NAME` from its old state.

Needs a C compiler. With --control the owner has this release.
"""
import json, os, signal, sys, threading, time
from pathlib import Path
import fleet as harness
from fleet import BIN, Fleet, StoppedClock, verdict

fleet, flowing = Fleet(), threading.Event()
clock = StoppedClock(fleet)
flowing.set()
harness.BIN = BIN if "--control" in sys.argv else Path(os.environ["ROOST_OLD"]).resolve()
fleet.start(0, env=clock.env, endpoint=fleet.proxy(lambda *_: flowing.wait() and None))
harness.BIN = BIN
assert fleet.sql(0, "a", "CREATE TABLE t AS SELECT 'old' AS x") == (200, [[]])

paused = time.monotonic_ns()
fleet.nodes[0].send_signal(signal.SIGSTOP)
flowing.clear()
fleet.start(1)
assert any(fleet.sql(1, "a", "UPDATE t SET x = 'new'") == (200, [[]]) for _ in range(5))
latest = json.loads(fleet.http(1, "GET", "/db/a")[1])["txid"]
fleet.kill(1)  # Or it could tell the first that it has been replaced.


def thaw():
    # It keeps 0.1 s of the pause, so that the clock never goes back.
    clock.hide(time.monotonic_ns() - paused - 100_000_000)
    fleet.nodes[0].send_signal(signal.SIGCONT)


threading.Timer(1, thaw).start()  # The request is waiting by then, so the lease has no time to run out.
status, body = fleet.http(0, "GET", "/db/a", headers={"Roost-Read": "strict"}, timeout=10)
txid = json.loads(body)["txid"] if status == 200 else None
verdict(txid in (None, latest), f"transaction {latest} was acknowledged, and the replaced owner then answers {status} with the txid {txid}")
