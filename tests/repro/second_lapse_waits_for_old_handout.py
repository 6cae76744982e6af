"""A run's worker dies, and /due hands the run to a second worker, which takes the lease as docs/timers.md says and dies too.
The lease lapses again, but does not come due until the first handout's ttl is over. With --control that ttl is 1 s, not an hour."""
import json, sys
from fleet import Fleet, verdict

CONTROL = "--control" in sys.argv


def call(method, path, body=None, headers=None):
    status, reply = fleet.http(0, method, path, body and json.dumps(body), headers)
    return status, json.loads(reply)


fleet = Fleet(nodes=1)
due = f"/due?wait=30s&ttl={'1s' if CONTROL else '1h'}"
assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
assert call("POST", "/db/a/lease", {"name": "run", "ttl": "2s"})[0] == 200
assert call("POST", due)[1]["due"][0]["lease"]
assert call("POST", "/db/a/lease", {"name": "run", "ttl": "2s"})[0] == 200
again = call("POST", due)[1]["due"]
assert call("GET", "/db/a/lease?name=run")[1] == {"state": "lapsed"}
verdict(bool(again), f"in the 28 s after the second worker's lease had lapsed, the run came due {len(again)} times")
