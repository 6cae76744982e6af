"""Trigger: all three nodes of a fleet get SIGTERM together under a light load, as for planned maintenance. A fleet of one does the same.
Promise: D44, a stopping node "finishes its requests"; N8, "requests through a draining node do not hang when other nodes drain at the
same time"; D1. Writes that a node had taken hang for 10 s, and their connections are then closed with no reply. Nearly all were never executed, so
they could have had a 503. With no reply, a stock client must take the outcome for unknown, and no look settles that.
Cause: the router holds a request for 18.5 s while it finds no owner (frontend/router.rs), also in a node that is stopping. `leave`
(roost/src/serve.rs) waits only `FINISH_TIMEOUT`, 10 s, and exits. A drain ends the waits for a change (`end_waits`), but not these.
--control leaves one node running."""
import collections, signal, sys, threading, time
from fleet import Fleet, verdict

fleet = Fleet("--latency", "cloud", nodes=3)
stopped = [0, 1] if "--control" in sys.argv else [0, 1, 2]
ends, acknowledged = collections.Counter(), collections.Counter()
def client(k):
    node = stopped[k % len(stopped)]
    while True:
        began = time.time()
        status, _ = fleet.sql(node, f"db{k}", "CREATE TABLE IF NOT EXISTS t(x)", "INSERT INTO t VALUES(1)")
        acknowledged[k] += status == 200
        if status != 200:
            # A connection that was refused or closed at once was never a request.
            ends["hung, then no reply" if status == 0 and time.time() - began > 5 else status or "not taken"] += 1
            return
clients = [threading.Thread(target=client, args=(k,)) for k in range(24)]
[it.start() for it in clients]
time.sleep(4)
[fleet.nodes[i].send_signal(signal.SIGTERM) for i in stopped]
assert [fleet.nodes[i].wait() for i in stopped] == [0] * len(stopped)
[it.join() for it in clients]
fleet.start(3)
applied = sum(int(fleet.sql(3, f"db{k}", "SELECT count(*) FROM t")[1][0][0][0]) - acknowledged[k] for k in range(24))
verdict(not ends["hung, then no reply"], f"the 24 clients' last writes: {dict(+ends)}; {applied} of them had applied")
