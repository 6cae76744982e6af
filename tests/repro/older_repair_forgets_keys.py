"""docs/guarantees.md: a damaged database can be replaced by an import; "if keys were lost with it, a request that may be a repeat is refused", and
its epoch never falls. If the damage is a record that was set back, the repair takes the older copy for whole: a repeat applies twice, and the epoch falls.
So does the txid, which makes an earlier owner call the repaired database damaged. With --control the record is garbled instead."""
import http.client, json, re, sys, time
from fleet import Fleet, verdict

fleet = Fleet(nodes=1)


def store(method, key, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro" + key, body)
    return connection.getresponse().read()


def reimport():
    """An import leaves the database asleep, which saves waiting for that."""
    file = fleet.http(0, "GET", "/db/a/file")[1]
    assert fleet.http(0, "PUT", "/db/a/file", file)[0] == 200
    return file


def epoch():
    return int(fleet.sql(0, "a", "INSERT INTO t VALUES ('other') RETURNING roost_epoch()")[1][0][0][0])


def txid():
    return json.loads(fleet.http(0, "GET", "/db/a")[1])["txid"]


keyed = {"Idempotency-Key": "payment-1", "Roost-Not-After": str(int(time.time()) + 120)}
assert fleet.sql(0, "a", "CREATE TABLE t(x)") == (200, [[]])
reimport()
[key] = re.findall("<Key>([^<]*entities/(?:[^<]*/)?a)</Key>", fleet.listing())
older = store("GET", "/" + key)
for _ in range(10):
    before = epoch()
    reimport()
assert fleet.sql(0, "a", "INSERT INTO t VALUES ('paid')", headers=keyed) == (200, [[]])
txid_before = txid()
latest = reimport()
store("PUT", "/" + key, older[:-9] if "--control" in sys.argv else older)
noticed = fleet.sql(0, "a", "SELECT 1")[0]
assert any(fleet.http(0, "PUT", "/db/a/file", latest)[0] == 200 for _ in range(5))
# The node that remembers the later epoch would go on from that.
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
fleet.start(0)
repeat = fleet.sql(0, "a", "INSERT INTO t VALUES ('paid')", headers=keyed)[0]
[[[paid]]], after = fleet.sql(0, "a", "SELECT count(*) FROM t WHERE x = 'paid'")[1], epoch()
txid_after = txid()
verdict(paid == "1" and after > before and txid_after > txid_before,
        f"a read got {noticed}. After the repair the repeat gets {repeat}, {paid} payments are stored, "
        f"the epoch went from {before} to {after}, and the txid from {txid_before} to {txid_after}")
