"""Clients that name states by their txids: to see which one a reply names, to wait for the next one, and to go back to an earlier one."""
import json

from load import CALM, COUNT, GLANCE, HOT, LOOK, RETRY, Client, file_of, outcome, short, to_hrana

WAIT_S = 1
SLOTS = "SELECT slot, body FROM t"


def follower(c: Client, db: str) -> None:
    txid = 0
    while c.going(0.05):
        e = c.send(c.op("wait", db, "GET", f"/db/{db}?after_txid={txid}&wait={WAIT_S}s", keyed=False, after=txid))
        txid = e["got"][0]["txid"] if e["status"] == 200 else txid


def bystander(c: Client) -> None:
    """Changes nothing in a busy ledger, in each way that there is, and then looks. Others commit while it dawdles, or waits for the bucket."""
    idle, failing, dawdle = "UPDATE head SET n = 0 WHERE n < 0", "INSERT INTO log(seq) VALUES (0)", COUNT.format("WHERE i < 20000", "count(*)")
    while c.going(0.3):
        db, keyed = c.rng.choice(HOT * 3 + CALM[:2]), c.rng.random() < 0.3
        statements = c.rng.choice([[idle, LOOK], [failing, LOOK], ["UPDATE head SET n = n", LOOK], ["CREATE TABLE IF NOT EXISTS head(n)", LOOK],
                                   ["BEGIN IMMEDIATE", LOOK, "COMMIT"], ["BEGIN IMMEDIATE", "DELETE FROM head", "ROLLBACK", LOOK],
                                   ["BEGIN", GLANCE, dawdle, "COMMIT"], [dawdle, GLANCE]])
        batch = {"baton": None, "batch": {"steps": [{"stmt": to_hrana(sql)["stmt"]} for sql in statements]}}
        c.until(c.rng.choice([c.sql("aside", db, statements, keyed=keyed), c.op("aside", db, "POST", f"/db/{db}/v3/cursor", json.dumps(batch), keyed, sent=statements)]))


def historian(c: Client) -> None:
    """Reads a busy ledger, and later exports the state that it saw, or a fork of that."""
    while c.going():
        db, fork = c.rng.choice(CALM[:6] + HOT), f"calm.fork{next(c.ids)}"
        if outcome(e := c.until(c.sql("read", db, ["BEGIN", LOOK, "COMMIT"], keyed=False))) != "OK" or not c.going(c.rng.choice([0, 2, 20])):
            continue
        notes = {"since": e["t0"], "by": e["t1"], "saw": e["got"][1][0][1], "keyed": False, "queries": [LOOK, "SELECT * FROM blobs"]}
        c.until(c.op("copy", db, "GET", f"/db/{db}/file?txid={e['txid']}", **notes), 15)
        if c.until(c.op("fork", db, "POST", f"/db/{db}/fork", json.dumps({"to": fork, "txid": e["txid"]})), 15)["status"] not in RETRY:
            c.until(c.op("copy", fork, "GET", f"/db/{fork}/file", of=db, **notes), 15)
            c.until(c.op("tidy", fork, "DELETE", f"/db/{fork}"))


def look_at_branch(c: Client, db: str) -> dict:
    return c.until(c.sql("branch", db, [SLOTS], keyed=False, who="reader", does="look"), 15)


def traveller(c: Client) -> None:
    """Writes, restores and forks a database, one request at a time. It often goes on with the fork, and deletes the source."""
    db, body, seen = f"past.{next(c.ids)}", c.rng.randbytes(400_000), []
    file = file_of(f"CREATE TABLE t(slot INTEGER PRIMARY KEY, body); INSERT INTO t VALUES (9, x'{body.hex()}')")
    ops = [c.op("branch", db, "PUT", f"/db/{db}/file", file, does="store", stores=[9, short(body)])]
    while all(c.until(op, 15)["status"] == 200 for op in ops) and outcome(e := look_at_branch(c, db)) == "OK" and c.going(0.5):
        c.repeat_what_is_due()
        seen.append(e["txid"])
        does, txid = c.rng.choice(["store"] * 4 + ["restore", "restore", "fork"]), c.rng.choice(seen)
        if does == "store":
            slot, body = c.rng.randrange(5), c.rng.randbytes(c.rng.choice([10, 5000, 200_000]))
            ops = [c.sql("branch", db, [(f"REPLACE INTO t VALUES ({slot}, ?)", body)], does=does, stores=[slot, short(body)])]
        elif does == "restore":
            ops = [c.op("branch", db, "POST", f"/db/{db}/restore", json.dumps({"txid": txid}), does=does, to=db, as_of=txid)]
            c.repeat_later({**ops[0], "kind": "tidy"}, 3, 10, 30)
        else:
            fork, point = f"past.{next(c.ids)}", c.rng.choice([{}, {"txid": txid}])
            ops = [c.op("branch", db, "POST", f"/db/{db}/fork", json.dumps({"to": fork, **point}), does=does, to=fork, as_of=point.get("txid"))]
            if c.rng.random() < 0.6:
                ops.append(c.op("branch", db, "DELETE", f"/db/{db}", does="delete"))
                db, seen = fork, []


JOBS = [("calm-ro", follower, db) for db in HOT + CALM[:4]] + [("calm", bystander)] * 6 + [("calm", historian)] * 4 + [("past", traveller)] * 8
