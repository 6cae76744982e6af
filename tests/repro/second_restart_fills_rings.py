"""Every node restarts twice in quick succession, on a bucket that takes 50 writes a second. Three whole rings of placeholders would take it half a minute."""
from fleet import *

NODES, WRITES_PER_S = range(3), 50
f = Fleet("--latency", "cloud", "--writes-per-s", WRITES_PER_S)


def restart() -> float:
    """Says how long it was until a write was acknowledged, once every node has joined."""
    each(f.kill, f.alive())
    began = time.monotonic()
    for i in NODES:
        f.start(i, "--bucket-writes-per-s", WRITES_PER_S, wait=False, threads=1)
    while f.sql(0, "a", "CREATE TABLE IF NOT EXISTS t(x)", "INSERT INTO t VALUES (1)")[0] != 200:
        assert time.monotonic() < began + 200, "the fleet never served"
        time.sleep(0.2)
    waited = time.monotonic() - began
    while any(f.http(i, "GET", "/ready")[0] != 200 for i in NODES):
        assert time.monotonic() < began + 200, "a node never joined"
        time.sleep(0.2)
    return waited


restart()
first = restart()
second = restart()
verdict(max(first, second) < 20, f"a write waited {first:.1f} s after the first restart, and {second:.1f} s after the second")
