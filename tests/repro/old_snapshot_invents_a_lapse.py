"""A lease is released in good time while a reader's transaction is open. Once the old ttl is up, that reader is told `lapsed`, which means that
the worker died. The lease never was in that state, and the same snapshot has said `held`. With --control the reader asks again before the ttl is up."""
import json, sys, time
from fleet import Fleet, verdict

CONTROL = "--control" in sys.argv


def call(method, path, body=None, headers=None):
    status, reply = fleet.http(0, method, path, body and json.dumps(body), headers)
    return status, json.loads(reply)


fleet = Fleet(nodes=1)
run = lambda *sql: [{"type": "execute", "stmt": {"sql": it}} for it in sql]
state = lambda reply: reply["results"][-1]["response"]["result"]["rows"][0][0]["value"]
assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
fence = call("POST", "/db/a/lease", {"name": "run", "ttl": "3s"})[1]["fence"]
first = call("POST", "/db/a/v3/pipeline", {"requests": run("BEGIN", "SELECT roost_lease('run')")})[1]
assert call("POST", "/db/a/lease", {"name": "run", "ttl": "0s", "fence": fence})[0] == 200
time.sleep(0 if CONTROL else 4)
second = call("POST", "/db/a/v3/pipeline", {"baton": first["baton"], "requests": run("SELECT roost_lease('run')")})[1]
verdict(state(second) != "lapsed", f"one snapshot said {state(first)} and then {state(second)}, of a lease that was released in time")
