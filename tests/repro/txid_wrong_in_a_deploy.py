"""A release of format 3 answers a keyed write, and this one its repeat. The repeat bears the txid of a later commit.
Needs $ROOST_OLD: the binaries of such a release."""
import http.client, json, os
from pathlib import Path
import fleet as harness
from fleet import BIN, Fleet, verdict

fleet = Fleet()


def keyed_write():
    connection = http.client.HTTPConnection("127.0.0.1", fleet.ports[0], timeout=40)
    body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": "CREATE TABLE t(x)"}}]})
    connection.request("POST", "/db/a/v3/pipeline", body, {"Idempotency-Key": "first"})
    reply = connection.getresponse()
    assert json.load(reply)["results"][0]["type"] == "ok"
    return reply.getheader("Roost-Txid")


harness.BIN = Path(os.environ["ROOST_OLD"]).resolve()
fleet.start(0)
keyed_write()
assert fleet.sql(0, "a", "INSERT INTO t VALUES (1)") == (200, [[]])
# An export makes a checkpoint. In the log, a reply still has the txid of its commit.
assert fleet.http(0, "GET", "/db/a/file")[0] == 200
fleet.kill(0)
harness.BIN = BIN
fleet.start(0)
txid = keyed_write()
verdict(txid in (None, "1"), f"the repeat of transaction 1 has the txid {txid}")
