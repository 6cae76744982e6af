"""Trigger: workers take and release leases of their own, some ten a second. One lone pipeline of about half a second sweeps 100 OTHER leases. No fault.
Promise: N51 (no 503 without a fault); leases.md: "A lone pipeline is run again".
Cause: 5ce39529 refuses its commit for any change of any lease once it has asked about some 65, and nothing holds grants off for a later run, so each run loses.
With --control it asks about 10."""
import json, sys, threading, time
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
count, going = 10 if CONTROL else 100, True
assert fleet.sql(0, "a", *[f"INSERT INTO t VALUES ('job-{k}')" for k in range(count)])[0] == 200


def work():
    fence = post("lease", {"name": "w0", "ttl": "1m"})["fence"]
    for k in range(1, 10**6):
        last, fence = fence, post("lease", {"name": f"w{k % 2}", "ttl": "1m"})["fence"]
        post("lease", {"name": f"w{1 - k % 2}", "ttl": "0s", "fence": last})
        time.sleep(0.1)
        if not going:
            return


(worker := threading.Thread(target=work)).start()
began = time.time()
status = fleet.sql(0, "a", "DELETE FROM t WHERE roost_lease(x) = 'free'", WORK)[0]
took, going = time.time() - began, False
worker.join()
verdict(status == 200, f"a lone pipeline that asked about {count} leases, none of which changed, got {status} after {took:.1f} s")
