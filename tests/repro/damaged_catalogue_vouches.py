"""The heads of the catalogue are garbled, and a sleeping database's record is set back. A node must not answer 200 with the older state, nor once
`roost upgrade` has made the catalogue anew. With `listed` the record and its marker are removed instead, and no listing may answer 200 without the name.
With `--control` the catalogue is sound: the database answers DAMAGED, and is listed.
"""
import json, subprocess, sys, time
import layout
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet()


def keys(kind: str) -> list[str]:
    return [f"/repro/{key}" for key in layout.sizes(lambda query: fleet.ask_bucket("GET", "/repro" + query)[1].decode(), kind)]


def commit(sql: str) -> None:
    fleet.start(0)
    assert fleet.sql(0, "db", sql) == (200, [[]])
    assert fleet.http(0, "PUT", "/db/db/file", fleet.http(0, "GET", "/db/db/file")[1])[0] == 200
    [record] = keys(layout.RECORDS)
    copies.append((record, fleet.ask_bucket("GET", record)[1]))
    fleet.nodes[0].terminate()
    fleet.nodes[0].wait()


def upgrade() -> None:
    subprocess.run([BIN / "roost", "upgrade", "--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"], env=KEYS, check=True)


copies: list[tuple[str, bytes]] = []
commit("CREATE TABLE t AS SELECT 1 AS x")
commit("UPDATE t SET x = 2")
# Until then the logs show that the record is old.
fleet.start(2)
while keys(layout.PACKS):
    time.sleep(1)
fleet.nodes[2].terminate()
fleet.nodes[2].wait()
for key in [] if "--control" in sys.argv else keys("catalogue"):
    fleet.ask_bucket("PUT", key, b"garbled")
if "listed" in sys.argv:
    for key in keys(layout.RECORDS) + keys(layout.MARKERS):
        fleet.ask_bucket("DELETE", key)
    fleet.start(1)
    status, page = fleet.http(1, "GET", "/db")
    assert status in (200, 500), page
    upgrade()
    later = json.loads(fleet.http(1, "GET", "/db")[1])["databases"]
    verdict((status == 500 or json.loads(page)["databases"] == ["db"]) and later == ["db"], f"the listing got {status}, {page[:100]}, and after the repair {later}")
fleet.ask_bucket("PUT", *copies[0])
fleet.start(1)
answers = [fleet.sql(1, "db", "SELECT x FROM t")]
fleet.kill(1)
upgrade()
fleet.start(3)
answers.append(next(reply for _ in range(20) if (reply := fleet.sql(3, "db", "SELECT x FROM t"))[0] in (200, 500)))
assert answers[0][0] in (200, 500)
verdict(all(status == 500 or rows == [[["2"]]] for status, rows in answers), f"after x = 2 was acknowledged, reads before and after the repair got {answers}")
