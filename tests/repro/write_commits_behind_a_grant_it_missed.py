"""A write transaction finds a lease free, and so writes. Meanwhile POST /lease grants it, and the new holder reads the table. The transaction
then commits, behind both. It saw no grant, and the holder saw no write, which fits no serial order. With --control the lease is taken in the
pipeline that reads, which waits for the writer's turn."""
import json, sys, threading, time
from fleet import Fleet, verdict

CONTROL = "--control" in sys.argv


def call(method, path, body=None, headers=None):
    status, reply = fleet.http(0, method, path, body and json.dumps(body), headers)
    return status, json.loads(reply)


fleet, seen = Fleet(nodes=1), {}
run = lambda *sql: [{"type": "execute", "stmt": {"sql": it}} for it in sql]
assert fleet.sql(0, "a", "CREATE TABLE edits(x)")[0] == 200
baton = call("POST", "/db/a/v3/pipeline", {"requests": run("BEGIN IMMEDIATE", "SELECT count(*) FROM edits")})[1]["baton"]


def holder():
    if CONTROL:
        headers = {"Roost-Lease": "run; ttl=1m"}
    else:
        headers = {"Roost-Fence": call("POST", "/db/a/lease", {"name": "run", "ttl": "1m"})[1]["fence"]}
    seen["rows"] = int(fleet.sql(0, "a", "SELECT count(*) FROM edits", headers=headers)[1][0][0][0])


(thread := threading.Thread(target=holder)).start()
time.sleep(1)
call("POST", "/db/a/v3/pipeline", {"baton": baton, "requests": run("INSERT INTO edits SELECT 1 WHERE roost_lease('run') = 'free'", "COMMIT")})
thread.join()
final = int(fleet.sql(0, "a", "SELECT count(*) FROM edits")[1][0][0][0])
verdict(final == seen["rows"], f"the lease's holder read {seen['rows']} edits, and a write that runs only while the lease is free then made it {final}")
