"""A node dies, and its next process inherits its databases, commits to them, and dies before their first checkpoint. The first term's record is then set back
to an older copy, and its copy under `heirs/` is removed. The databases are served without the heir's commits, although its log has them and is whole.
With `--control` the copy under `heirs/` stays.

Breaks P1, in a way that docs/guarantees.md does not list among the limits of its assumptions.
"""
import re, sys, time
import layout
from fleet import Fleet, each, verdict

names = [f"db{k}" for k in range(300)]


def sql(name: str, statement: str) -> tuple[int, list]:
    return next(reply for _ in range(60) if (reply := fleet.sql(0, name, statement))[0] in (200, 500))


def restart() -> None:
    fleet.start(0, "--bucket-writes-per-s", 60)


# Which databases are inherited depends on timing, so there are up to three tries.
for _ in range(3):
    fleet = Fleet()
    restart()
    for _ in range(4):
        assert all(each(lambda name: sql(name, "PRAGMA user_version = 1")[0] == 200, names, 16))
        time.sleep(4)
    fleet.kill(0)
    older = {key: fleet.ask_bucket("GET", f"/repro/{key}")[1] for key in fleet.keys() if layout.selects(layout.TERMS, key)}
    restart()
    assert all(each(lambda name: sql(name, "PRAGMA user_version = 2")[0] == 200, names[:20]))
    inherited = re.search(rb"\nroost_inheritances_total [1-9]", fleet.http(0, "GET", "/metrics")[1])
    fleet.kill(0)
    if inherited:
        break
    fleet.stop()
assert inherited
for key, body in older.items():
    fleet.ask_bucket("PUT", f"/repro/{key}", body)
for key in fleet.keys():
    if layout.selects("heirs", key) and "--control" not in sys.argv:
        fleet.ask_bucket("DELETE", f"/repro/{key}")
restart()
stale = [reply for reply in each(lambda name: sql(name, "PRAGMA user_version"), names[:20]) if reply[0] == 200 and reply[1] != [[["2"]]]]
verdict(not stale, f"{len(stale)} of 20 databases were served without an acknowledged commit")
