"""A node's steady clocks jump 40 days ahead, while its wall clock and the store's stay right. Leases of 3 s that it grants in the next moment lapse,
but do not come due, even through a node whose clocks were always right. With `--control` no clock jumps.

Breaks docs/timers.md: "A lease that lapses without being released comes due by itself".
"""
import json, subprocess, sys, time
from pathlib import Path
from fleet import Fleet, StoppedClock, each, verdict

fleet, names = Fleet(), {f"db{k}" for k in range(10)}
clock = StoppedClock(fleet)
subprocess.run(["cc", "-shared", "-fPIC", "-o", clock.env["LD_PRELOAD"], Path(__file__).parents[1] / "promises/heirs/clock.c", "-ldl"], check=True)
fleet.start(0, env=clock.env, endpoint=fleet.proxy(lambda method, path: time.sleep(0.3 * (method == "GET"))))


def grant(name: str) -> bool:
    return any(fleet.http(0, "POST", f"/db/{name}/lease", '{"name": "run", "ttl": "3s"}', {"Idempotency-Key": "k"})[0] == 200 for _ in range(50))


assert all(each(lambda name: fleet.sql(0, name, "CREATE TABLE t(x)")[0] == 200, names))
time.sleep(2)
clock.hide(0 if "--control" in sys.argv else 2**64 - 40 * 86400 * 10**9)
assert all(each(grant, names))
time.sleep(8)
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
fleet.start(1)
came, deadline = set(), time.time() + 75
while came != names and time.time() < deadline:
    status, body = fleet.http(1, "POST", "/due?wait=2s&ttl=1h")
    came |= {due["db"] for due in json.loads(body)["due"]} if status == 200 else set()
verdict(came == names, f"{len(came)} of {len(names)} runs came due within 80 s of their lease's end")
