"""The repeat of a write whose database has since been deleted waits 20 s and gets 504 if the owner has just frozen, though its successor knows the answer after 3 s.
`--control` leaves the deletion out."""
import json, signal, sys
from fleet import Fleet, verdict

fleet = Fleet(nodes=3)
[db] = fleet.databases_on(0, 1)
BODY = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": "INSERT INTO t VALUES (1)"}}, {"type": "close"}]})


def send(node):
    return fleet.http(node, "POST", f"/db/{db}/v3/pipeline", BODY, {"Idempotency-Key": "k"})[0]


assert send(0) == 200
answer = 200 if "--control" in sys.argv else 410
if answer == 410:
    assert fleet.http(0, "DELETE", f"/db/{db}")[0] == 200 and fleet.sql(0, db, "CREATE TABLE t(x)")[0] == 200
assert send(1) == answer
fleet.nodes[0].send_signal(signal.SIGSTOP)
status = send(1)
verdict(status == answer, f"the repeat got {status}")
