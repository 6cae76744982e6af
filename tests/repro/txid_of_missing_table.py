"""`BEGIN; SELECT * FROM t; COMMIT` says "no such table" under the Roost-Txid of the very commit that made t.
So one txid names two states, and a wait after it misses the change. Any later statement that reads no table does the same."""
import http.client, json, threading, time
from fleet import Fleet, verdict

fleet = Fleet(nodes=1)
MISS = "SELECT * FROM t"
# It reads no table, and only widens the race.
SLOW = "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 3000000) SELECT count(*) FROM c"


def sql(db: str, *statements: str) -> tuple[int, bool]:
    """The reply's Roost-Txid, and whether a statement found no table."""
    requests = [{"type": "execute", "stmt": {"sql": text}} for text in statements] + [{"type": "close"}]
    connection = http.client.HTTPConnection("127.0.0.1", fleet.ports[0], timeout=60)
    connection.request("POST", f"/db/{db}/v3/pipeline", json.dumps({"requests": requests}))
    reply = connection.getresponse()
    return int(reply.headers["Roost-Txid"]), b"no such table" in reply.read()


def race(db: str, statements: list[str]) -> bool:
    """Whether the reader missed the table under a txid that has it. It races until the reader is first."""
    for attempt in range(20):
        name, told = f"{db}-{attempt}", []
        sql(name, "CREATE TABLE other(x)")
        reader = threading.Thread(target=lambda: told.append(sql(name, *statements)))
        reader.start()
        time.sleep(0.05)
        made, _ = sql(name, "CREATE TABLE t(x)")
        reader.join()
        if told[0][1]:
            return told[0][0] >= made
    raise SystemExit("the reader was never first")


FORMS = [["BEGIN", MISS, SLOW, "COMMIT"], ["BEGIN", MISS, SLOW, "ROLLBACK"], [MISS, SLOW, "SELECT 1"], [MISS, SLOW, "SELEC"], [MISS, SLOW, "BEGIN", "COMMIT"]]
wrong = [[it for it in form if it != SLOW] for number, form in enumerate(FORMS) if race(f"d{number}", form)]
verdict(not wrong, f"these bore the txid of a state that they did not show: {wrong}")
