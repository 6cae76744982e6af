"""A transaction is open when its owner is frozen together with its clock, and another node takes over and acknowledges a migration. A request
that ends that transaction and then reads only the schema, or roost_epoch(), gets no witness, and is answered from the old state. Needs a C compiler.

Breaks P2, and "all other reads assume nothing about clocks". The control sends the COMMIT and the reads as two requests.
"""
import json, signal, sys, threading, time
from fleet import Fleet, StoppedClock, verdict

fleet, flowing = Fleet(), threading.Event()
clock = StoppedClock(fleet)
flowing.set()
fleet.start(0, env=clock.env, endpoint=fleet.proxy(lambda *_: flowing.wait() and None))


def send(baton, *steps):
    requests = [{"type": "execute", "stmt": {"sql": it}} if isinstance(it, str) else it for it in steps]
    status, body = fleet.http(0, "POST", "/db/a/v3/pipeline", json.dumps({"baton": baton, "requests": requests}), timeout=4)
    return json.loads(body) if status == 200 else None


assert fleet.sql(0, "a", "CREATE TABLE t(old)") == (200, [[]])
baton = send(None, "BEGIN", "SELECT * FROM t")["baton"]
paused = time.monotonic_ns()
fleet.nodes[0].send_signal(signal.SIGSTOP)
flowing.clear()
fleet.start(1)
assert any(fleet.sql(1, "a", "SELECT roost_owner()") == (200, [[["n1"]]]) for _ in range(5))
_, (*changed, [[epoch]]) = fleet.sql(1, "a", "ALTER TABLE t RENAME old TO new", "CREATE INDEX i ON t(new)", "SELECT roost_epoch()")
assert changed == [[], []]
clock.hide(time.monotonic_ns() - paused - 100_000_000)
fleet.nodes[0].send_signal(signal.SIGCONT)

reads = "PRAGMA index_info(i)", {"type": "describe", "sql": "SELECT * FROM t"}, "SELECT roost_epoch()"
reply = send(send(baton, "COMMIT")["baton"], *reads) if "--control" in sys.argv else send(baton, "COMMIT", *reads)
flowing.set()
if not reply:
    verdict(True, "the replaced owner gave no answer")
index, described, its_epoch = (it["response"]["result"] for it in reply["results"][-3:])
seen = len(index["rows"]), described["cols"][0]["name"], its_epoch["rows"][0][0]["value"]
verdict(seen == (1, "new", epoch), f"(columns of the index, the table's column, epoch) were {seen}, after {(1, 'new', epoch)} was acknowledged")
