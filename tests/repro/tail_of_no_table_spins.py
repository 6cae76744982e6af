"""After a commit that changes no page, a query that reads no table gets the Roost-Txid from before it.
So txids go back, and a tail that sends each reply's txid as its next cursor never waits."""
import http.client, json
from fleet import Fleet, verdict

fleet = Fleet(nodes=1)


def txid_of(*statements: str) -> int:
    requests = [{"type": "execute", "stmt": {"sql": text}} for text in statements] + [{"type": "close"}]
    connection = http.client.HTTPConnection("127.0.0.1", fleet.ports[0], timeout=60)
    connection.request("POST", "/db/spin/v3/pipeline", json.dumps({"requests": requests}))
    return int(connection.getresponse().headers["Roost-Txid"])


txid_of("CREATE TABLE t(x)")
FORMS, behind = [["SELECT 1"], ["BEGIN", "SELECT 1", "COMMIT"], ["SELEC"], ["SELECT * FROM missing"], ["SELECT * FROM t"]], []
for number, form in enumerate(FORMS):
    before = txid_of("SELECT * FROM t")
    assert fleet.http(0, "POST", "/db/spin/lease", json.dumps({"name": f"lease{number}", "ttl": "60s"}))[0] in (200, 201)
    behind += [form] * (txid_of(*form) <= before)
verdict(not behind, f"these bore a txid from before an acknowledged lease: {behind}")
