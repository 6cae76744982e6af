"""A lease is taken on a name whose database was deleted before. A late conditional deletion, for the old txid, gets 404. Yet it ends
the fence and frees the lease, so a second worker gets it within the first's ttl. With --control no such deletion is sent."""
import json, sys
from fleet import Fleet, verdict

CONTROL = "--control" in sys.argv


def call(method, path, body=None, headers=None):
    status, reply = fleet.http(0, method, path, body and json.dumps(body), headers)
    return status, json.loads(reply)


fleet = Fleet(nodes=1)
assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
seen = call("GET", "/db/a")[1]["txid"]
assert call("DELETE", "/db/a")[0] == 200
fence = call("POST", "/db/a/lease", {"name": "run", "ttl": "1h"})[1]["fence"]
if not CONTROL:
    refused = call("DELETE", f"/db/a/txid/{seen}")  # A plain DELETE /db/a does the same.
    assert refused[0] in (404, 409), refused
renewal = call("POST", "/db/a/lease", {"name": "run", "ttl": "1h", "fence": fence})
rival = call("POST", "/db/a/lease", {"name": "run", "ttl": "1h"})
verdict((renewal[0], rival[0]) == (200, 409), f"the holder's renewal got {renewal[0]} {renewal[1].get('code', '')}, and a rival's request for the lease {rival[0]}")
