"""A node is frozen together with its clock, and another takes its database over and acknowledges a write. The first then wakes with a
read lease that looks fresh, and with no news from the bucket. It answers ordinary reads from its old state. Needs a C compiler.

Breaks P2. The control lets the clock count the pause.
"""
import json, signal, sys, threading, time
from fleet import Fleet, StoppedClock, each, verdict

control, fleet, flowing = "--control" in sys.argv, Fleet(), threading.Event()
clock = StoppedClock(fleet)
flowing.set()
fleet.start(0, env=clock.env, endpoint=fleet.proxy(lambda *_: flowing.wait() and None))
assert fleet.sql(0, "a", "CREATE TABLE t AS SELECT 'old' AS x") == (200, [[]])

paused = time.monotonic_ns()
fleet.nodes[0].send_signal(signal.SIGSTOP)
flowing.clear()
fleet.start(1)
assert any(fleet.sql(1, "a", "UPDATE t SET x = 'new'") == (200, [[]]) for _ in range(5))
# It keeps 0.1 s of the pause, so that the clock never goes back.
clock.hide(0 if control else time.monotonic_ns() - paused - 100_000_000)
fleet.nodes[0].send_signal(signal.SIGCONT)


def selects_old(*before, **options):
    return [["old"]] in fleet.sql(0, "a", *before, "SELECT x FROM t", timeout=4, **options)[1]


def tells_old_txid(path):
    status, body = fleet.http(0, "GET", path, timeout=4)
    return status == 200 and json.loads(body).get("newest", json.loads(body))["txid"] == 1


def steps_select_old(begin, end=None, mode=None):
    """With an `end`, the old value counts only if that succeeds."""
    baton, replies = None, []
    for sql in filter(None, [begin, "SELECT x FROM t", end]):
        body = json.dumps({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]})
        status, reply = fleet.http(0, "POST", "/db/a/v3/pipeline", body, mode and {"Roost-Read": mode}, timeout=4)
        if status != 200 or b'"error"' in reply:
            return False
        baton = json.loads(reply)["baton"]
        replies.append(reply)
    return b'"old"' in replies[1]


# Only one of these can have the write lock.
locking = {"steps": lambda: steps_select_old("BEGIN IMMEDIATE"), "provisional": lambda: steps_select_old("BEGIN IMMEDIATE", "ROLLBACK", "provisional")}
reads = {
    "SQL": selects_old,
    "a transaction": locking.get(sys.argv[-1], lambda: selects_old("BEGIN IMMEDIATE", close=False)),
    "a deferred transaction": lambda: steps_select_old("BEGIN"),
    "a description": lambda: tells_old_txid("/db/a"),
    "a wait": lambda: tells_old_txid("/db/a?after_txid=0"),
    "a wait that runs out": lambda: tells_old_txid("/db/a?after_txid=1&wait=50ms"),
    "the history": lambda: tells_old_txid("/db/a/history"),
}
stale = [name for name, is_stale in zip(reads, each(lambda read: read(), reads.values()), strict=True) if is_stale]
flowing.set()
assert any(fleet.sql(0, "a", "SELECT x FROM t") == (200, [[["new"]]]) or time.sleep(1) for _ in range(30))
verdict(not stale, f"reads that missed an acknowledged write: {stale}")
