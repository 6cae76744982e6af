"""A request whose commit changes no page does not hold the writer's turn, so others commit between its read and its own transaction.
Its Roost-Txid is that transaction's, and so names a later state than its rows. A wait after that txid misses the change.

Breaks the changelog's "Roost-Txid is never newer than the rows of its reply" (D115). One node, no fault. The control sends the read alone.
"""
import http.client, json, sqlite3, sys, threading
from fleet import Fleet, verdict

fleet, wrong = Fleet(nodes=1), []
SLOW = "SELECT count(*), (WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM c WHERE i<5000000) SELECT count(*) FROM c) FROM t"


def send(db, statements, baton=None, close=True, headers={}):
    """The reply's txid, its last statement's first value, and its baton."""
    requests = [{"type": "execute", "stmt": {"sql": it}} for it in statements]
    connection = http.client.HTTPConnection("127.0.0.1", fleet.ports[0], timeout=30)
    connection.request("POST", f"/db/{db}/v3/pipeline", json.dumps({"baton": baton, "requests": requests + [{"type": "close"}] * close}), headers)
    reply = connection.getresponse()
    body = json.load(reply)
    return int(reply.getheader("Roost-Txid")), int(body["results"][len(requests) - 1]["response"]["result"]["rows"][0][0]["value"]), body["baton"]


def rows_at(db, txid):
    (file := fleet.dir / f"{db}.sqlite").write_bytes(fleet.http(0, "GET", f"/db/{db}/file?txid={txid}")[1])
    return sqlite3.connect(file).execute("SELECT count(*) FROM t").fetchone()[0]


KEY = {"Idempotency-Key": "k"}
for db, first, headers in [("step-off", "PRAGMA foreign_keys = OFF", {}), ("keyed-on", "PRAGMA foreign_keys = ON", KEY),
                           ("keyless-off", "PRAGMA foreign_keys = OFF", {}), ("keyed-create", "CREATE TABLE IF NOT EXISTS t(x)", KEY)]:
    first = [first] * ("--control" not in sys.argv)
    fleet.sql(0, db, "CREATE TABLE t(x)")
    if db == "step-off":
        baton = send(db, ["BEGIN", "SELECT count(*) FROM t"], close=False)[2]
        fleet.sql(0, db, "INSERT INTO t VALUES (1)")
        txid, shown, _ = send(db, first + ["SELECT count(*) FROM t"], baton, close=False)
    else:
        (writer := threading.Timer(0.1, fleet.sql, [0, db, "INSERT INTO t VALUES (1)"])).start()
        txid, shown, _ = send(db, first + [SLOW], headers=headers)
        writer.join()
    if shown != rows_at(db, txid):
        is_told = json.loads(fleet.http(0, "GET", f"/db/{db}?after_txid={txid}&wait=300ms")[1])["txid"] > txid
        wrong.append(f"{db} showed {shown} rows under txid {txid}, which has {rows_at(db, txid)} (a wait saw a change: {is_told})")
verdict(not wrong, "; ".join(wrong) or "each txid names the rows of its reply")
