"""Trigger: a write transaction asks about 100 leases, as a sweep over a table of jobs does. Another lease, which it never asked about, is granted. No fault.
Promise: M1 and N51; leases.md refuses a transaction only if the state that it asked about no longer holds, and lists no such limit.
Cause: Told (5ce39529) keeps 2,048 bytes of answers, about 65 short names or 14 long ones. Past that a grant or release of ANY lease fails the commit.
With "renewed" it goes wrong the other way: the last lease was told as lapsed, its holder renews it, and the write still commits.
With --control it asks about 10."""
import json, sys, time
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
count, renewed = 10 if CONTROL else 100, "renewed" in sys.argv
assert fleet.sql(0, "a", *[f"INSERT INTO t VALUES ('job-{k}')" for k in range(count)])[0] == 200
if renewed:
    lease = {"name": f"job-{count - 1}", "ttl": "1s"}
    fence = post("lease", lease)["fence"]
    time.sleep(2)
baton = step("BEGIN IMMEDIATE", f"DELETE FROM t WHERE roost_lease(x) = '{'lapsed' if renewed else 'free'}'")["baton"]
post("lease", {**lease, "ttl": "1m", "fence": fence} if renewed else {"name": "unrelated", "ttl": "1m"})
end = step("COMMIT", baton=baton)["results"][0]
what = "one that it saw lapsed was renewed" if renewed else "an unrelated one was granted"
verdict((end["type"] == "ok") != renewed, f"a transaction asked about {count} leases, {what}, and its COMMIT got {end.get('error', {}).get('code', 'ok')}")
