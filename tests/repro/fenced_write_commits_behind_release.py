"""Trigger: a transaction that bears a lease's fence writes only if that lease is held. The lease is released (say by the worker's cancel handler),
and a reader sees it free with no row. The transaction then commits. No fault.
Promise: P2, and leases.md: "A transaction that asks commits its writes only if that state still holds".
Cause: Told::still_holds (5ce39529) skips the request's own lease as "judged apart", but Leasing::Under checks only the fence, which outlasts a release or a lapse.
With --control the transaction bears no fence."""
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
fence = post("lease", {"name": "run", "ttl": "1m"})["fence"]
baton = step("BEGIN IMMEDIATE", "INSERT INTO t SELECT 1 WHERE roost_lease('run') = 'held'", headers={} if CONTROL else {"Roost-Fence": fence})["baton"]
post("lease", {"name": "run", "ttl": "0s", "fence": fence})
look = lambda: fleet.sql(0, "a", "SELECT roost_lease('run'), count(*) FROM t")[1][0][0]
before = look()
step("COMMIT", baton=baton)
verdict(look() == before, f"a reader saw {before}, and a write that runs only while the lease is held then made it {look()}")
