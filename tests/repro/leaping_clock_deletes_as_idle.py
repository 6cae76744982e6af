"""A node's steady clocks jump 40 days ahead, while its wall clock and the store's stay right. Databases that were written seconds before
go to sleep as idle for that long. `roost delete --idle 30d` then deletes them for good, even through a node whose clocks were always right.
With `--control` no clock jumps.

Breaks docs/commands.md: "by the store's clock, so no node's or client's clock matters", and "a deletion may come late, and never early".
"""
import json, subprocess, sys, threading, time
import layout
from fleet import BIN, Fleet, StoppedClock, each, verdict

fleet, names, is_prompt = Fleet(), [f"db{k}" for k in range(10)], threading.Event()
clock = StoppedClock(fleet)


def hold_readings(method: str, path: str) -> None:
    """The sleeps race with the node's next reading of the store's clock. Without this they win about one time in three."""
    if method == "GET" and layout.is_request_for(layout.TERMS, path):
        is_prompt.wait()


def is_asleep(name: str) -> bool:
    status, body = fleet.http(0, "GET", f"/db/{name}")
    return status == 200 and json.loads(body)["owner"] is None


is_prompt.set()
fleet.start(0, env=clock.env, endpoint=fleet.proxy(hold_readings))
assert all(each(lambda name: fleet.sql(0, name, "CREATE TABLE t(x)")[0] == 200, names))
time.sleep(2)
is_prompt.clear()
clock.hide(0 if "--control" in sys.argv else 2**64 - 40 * 86400 * 10**9)
for _ in range(4):
    time.sleep(5)
    if all(map(is_asleep, names)):
        break
is_prompt.set()
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
fleet.start(1)
subprocess.run([BIN / "roost", "delete", "--prefix", "db", "--idle", "30d", "--yes", "--url", f"http://127.0.0.1:{fleet.ports[1]}"], check=True)
statuses = [fleet.http(1, "GET", f"/db/{name}")[0] for name in names]
assert set(statuses) <= {200, 404}, statuses
verdict(404 not in statuses, f"{statuses.count(404)} of {len(names)} databases that were just written were deleted as idle for 30 days")
