"""Trigger: a stream asks roost_lease() outside a transaction (or, with "chained", in one that then ends), and begins a write transaction in the same
pipeline. That transaction never asks. The lease is then granted. No fault.
Promise: M1 and N51 (no lost transaction without a fault); leases.md refuses only "a transaction that asks".
Cause: View::take_leases_told (5ce39529) forgets the answers only at the end of a request that leaves no snapshot, and not when their transaction ends.
With --control the question is in a request of its own."""
import json, sys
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
ASK, WRITE = "SELECT roost_lease('run')", ["BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)"]
if CONTROL:
    baton = step(*WRITE, baton=step(ASK)["baton"])["baton"]
elif "chained" in sys.argv:
    baton = step("COMMIT", *WRITE, baton=step("BEGIN", ASK)["baton"])["baton"]
else:
    baton = step(ASK, *WRITE)["baton"]
post("lease", {"name": "run", "ttl": "1m"})
end = step("COMMIT", baton=baton)["results"][0]
verdict(end["type"] == "ok", f"the COMMIT of a transaction that asked about no lease got {end.get('error', {}).get('code', 'ok')}")
