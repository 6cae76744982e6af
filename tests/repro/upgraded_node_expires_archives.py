"""docs/settings.md: "The strictest win, in any order. Upgraded nodes expire no history while a node of an earlier release is left."
The collector of archives does not heed that. The first node to be upgraded has a short --retain, and an earlier one has 1h.
The history of databases that fall asleep together is destroyed. With --control too few sleep together to share an archive."""
import os, sys, time
from pathlib import Path
import fleet as harness
from fleet import BIN, Fleet, each, verdict

fleet = Fleet()


def start_node_0(binaries):
    if 0 in fleet.nodes:
        fleet.nodes[0].terminate()
        fleet.nodes[0].wait()
    harness.BIN = binaries
    fleet.start(0, "--retain", "1h")
    harness.BIN = BIN


# One node collects for the fleet, by a hash of the terms. Until an upgraded one is seen to, nodes are added and the earlier one gets a new term.
looks = []
port = fleet.proxy(lambda method, path: looks.append(path) if "prefix=archives" in path else None)
while not looks:
    start_node_0(Path(os.environ["ROOST_OLD"]).resolve())
    for _ in range(3):
        fleet.start(len(fleet.nodes), "--retain", "60s", endpoint=port)
    looks.clear()
    time.sleep(33)
names = fleet.databases_on(1, 2 if "--control" in sys.argv else 24)
for statement in "INSERT INTO t VALUES ('paid')", "DELETE FROM t":
    assert all(it == (200, [[]]) for it in each(lambda name: fleet.sql(1, name, statement), names))
time.sleep(195)
assert 0 in fleet.alive()
start_node_0(BIN)
time.sleep(6)
got = each(lambda name: fleet.http(0, "GET", f"/db/{name}/file?txid=2"), names, 2)
lost = [it for it in got if it[0] != 200]
verdict(not lost, f"in a fleet whose retention is 1h, {len(lost)} of {len(names)} states that are 4 minutes old are gone: {lost[:1]}")
