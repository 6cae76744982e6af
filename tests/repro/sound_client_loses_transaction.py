"""With no fault and no proxy, a transaction of Python's `libsql` is now and then lost after a `SELECT`.

Trigger: workers each open a connection, write, read one small row, write again and commit, each in a database of its own.
Promise: N51, without a fault no lost transaction; M1. The build before 728dea92 loses none.
Cause: the node takes a close for a lost request (api/src/base/tie.rs), but a sound client closes connections too. It does not wait for the end of a
cursor's body, so hyper's pool gets the connection back late, and the next request races a new connection against it. If both are ready together, the old
one is dropped, and the notice of that close can overtake the step on the new one.
Needs `pip install libsql==0.1.11`. `--control` leaves the reads out.
"""
import collections
from fleet import *

PROGRAM = r"""
import json, libsql, sys, time
told, until = [], time.time() + 30
while time.time() < until:
    db = libsql.connect(sys.argv[1])
    try:
        with db:
            for _ in range(2):
                db.execute("INSERT INTO t VALUES (1)")
                if sys.argv[2] == "reads":
                    db.execute("SELECT count(*) FROM t").fetchall()
        told.append("committed")
    except ValueError as error:
        told.append("lost" if "TRANSACTION_LOST" in str(error) else str(error))
    db.close()
print(json.dumps(told))
"""
fleet = Fleet(nodes=1)
workers = [subprocess.Popen([sys.executable, "-c", PROGRAM, f"http://127.0.0.1:{fleet.ports[0]}/db/{name}/", "only writes" if "--control" in sys.argv else "reads"],
                            stdout=subprocess.PIPE) for name in fleet.databases_on(0, 4)]
told = collections.Counter(sum((json.loads(worker.communicate(timeout=90)[0]) for worker in workers), []))
verdict(not told["lost"], f"the transactions ended so: {dict(told)}")
