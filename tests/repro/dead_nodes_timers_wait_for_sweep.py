"""A node with about 2,000 databases in use is killed just after one of them has set a timer. The timer, and that change in the feed,
may be "half a minute late". They come only when the sweep reaches that name, 16 databases at a time. With --control the node has 20 databases.
LATENCY chooses the test bucket's, `s3` by default."""
import json, os, sys, threading, time
from fleet import Fleet, each, verdict

CONTROL, FLAGS = "--control" in sys.argv, ("--memory-mb", 4000)
fleet = Fleet("--latency", os.environ.get("LATENCY", "s3"))
each(lambda i: fleet.start(i, *FLAGS), range(2))
time.sleep(5)
call = lambda method, path: json.loads(fleet.http(1, method, path)[1] or "{}")
TABLE = "CREATE TABLE roost_timers(name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)"
last = [f"z{k}" for k in range(30)]
assert all(status == 200 for status, _ in each(lambda db: fleet.sql(1, db, TABLE), last))
names = [f"a{k}" for k in range(40 if CONTROL else 4000)]
assert all(status == 200 for status, _ in each(lambda db: fleet.sql(1, db, "CREATE TABLE t(x)"), names, 400))
last = [db for db in last if fleet.sql(1, db, "SELECT roost_owner()")[1] == [[["n0"]]]]
time.sleep(5)
cursor = call("GET", "/changes?prefix=z")["cursor"]
assert all(it == (200, [[]]) for it in each(lambda db: fleet.sql(0, db, "INSERT INTO roost_timers VALUES ('t', unixepoch() * 1000 + 12000, 0)"), last))
fleet.kill(0)
killed, came, fed = time.time(), {}, {}


def follow():
    global cursor
    while len(fed) < len(last) and time.time() < killed + 400:
        page = call("GET", f"/changes?prefix=z&wait=5s&cursor={cursor}")
        cursor = page.get("cursor", cursor)
        [fed.setdefault(it["db"], time.time() - killed) for it in page.get("changes", []) if it["txid"] > 1]


(follower := threading.Thread(target=follow)).start()
while len(came) < len(last) and time.time() < killed + 400:
    [came.setdefault(it["db"], time.time() - killed - 12) for it in call("POST", "/due?wait=5s&ttl=1h").get("due", [])]
follower.join()
assert len(came) == len(fed) == len(last) > 0
verdict(max(*came.values(), *fed.values()) < 65, f"the last of {len(last)} timers came {max(came.values()):.0f} s late, and the last change {max(fed.values()):.0f} s after the kill")
