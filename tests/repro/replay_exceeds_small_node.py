"""A replay needs about three times the size of one database's commits, however small the node.

A node of 16 GiB can write no layer, commits 120 MB to one database, and is killed. Its successor has 256 MiB.
"""
import layout
from fleet import *

SMALL_MB = 256
fleet = Fleet("--latency", "express")
no_layers = fleet.proxy(lambda method, path: time.sleep(600) if method == "PUT" and layout.is_request_for(layout.LAYERS, path) else None)
fleet.start(1, "--memory-mb", 16384, endpoint=no_layers)
for table in "abc":
    assert fleet.sql(1, "large", f"CREATE TABLE {table} AS {rows(400, 100_000)}")[0] == 200
fleet.kill(1)
fleet.start(0, "--memory-mb", SMALL_MB)
assert any(fleet.sql(0, "large", "SELECT max(rowid) FROM c") == (200, [[["400"]]]) for _ in range(5))
verdict(fleet.peak_mb(0) <= SMALL_MB, f"the successor held {fleet.peak_mb(0)} MiB of its {SMALL_MB}")
