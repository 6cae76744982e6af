"""Trigger: a stream has a TEMP table. A lone pipeline of it asks about a lease and writes, and the lease is granted while it runs. No fault.
Promise: leases.md: "A lone pipeline is run again"; N51.
Cause: 5ce39529 refuses the commit with a retry, which drops the stream's connection, and with it the TEMP table.
With --control another lease is granted."""
import json, sys, threading
from fleet import Fleet, verdict

CONTROL = "--control" in sys.argv
fleet = Fleet(nodes=1)


def post(path, body, headers=None):
    status, reply = fleet.http(0, "POST", "/db/a/" + path, json.dumps(body), headers)
    assert status == 200, reply
    return json.loads(reply)


def step(*sql, baton=None, headers=None):
    return post("v3/pipeline", {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": it}} for it in sql]}, headers)


assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
WORK = "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM c WHERE i<1500000) SELECT count(*) FROM c"
baton = step("CREATE TEMP TABLE z(x)")["baton"]
threading.Timer(0.1, lambda: post("lease", {"name": "other" if CONTROL else "run", "ttl": "1m"})).start()
results = step("INSERT INTO t SELECT roost_lease('run')", WORK, "SELECT * FROM z", baton=baton)["results"]
codes = [it.get("error", {}).get("code", "ok") for it in results]
verdict(set(codes) == {"ok"}, f"the lone pipeline got {codes}")
