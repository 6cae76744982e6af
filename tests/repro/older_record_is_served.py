"""A sleeper's record is set back, or with --removed is removed together with its creation marker, while no node runs.
A new node must answer DAMAGED, and never with the older or an empty database. An import then repairs it."""
import http.client, sys
import layout
from fleet import Fleet, verdict

fleet = Fleet(nodes=1)


def store(method: str, path: str, body: bytes | None = None) -> bytes:
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro" + path, body)
    return connection.getresponse().read()


def key_of(kind: str) -> str:
    [key] = layout.sizes(lambda query: store("GET", query).decode(), kind)
    return "/" + key


def run_and_sleep(sql: str) -> bytes:
    """An import leaves the database asleep, which saves waiting for that."""
    assert fleet.sql(0, "a", sql) == (200, [[]])
    file = fleet.http(0, "GET", "/db/a/file")[1]
    assert fleet.http(0, "PUT", "/db/a/file", file)[0] == 200
    return file


run_and_sleep("CREATE TABLE t(x)")
record = key_of(layout.RECORDS)
older = store("GET", record)
latest = run_and_sleep("INSERT INTO t VALUES (1)")
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
if "--removed" in sys.argv:
    for key in record, key_of(layout.MARKERS):
        store("DELETE", key)
else:
    store("PUT", record, older)
fleet.start(1)
noticed = fleet.sql(1, "a", "CREATE TABLE IF NOT EXISTS t(x)", "SELECT count(*) FROM t")
assert any(fleet.http(1, "PUT", "/db/a/file", latest)[0] == 200 for _ in range(5))
repaired = fleet.sql(1, "a", "SELECT count(*) FROM t")
verdict(noticed[0] == 500 and repaired == (200, [[["1"]]]), f"a new node answers {noticed}, and after the import {repaired}")
