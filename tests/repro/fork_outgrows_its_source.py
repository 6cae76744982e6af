"""A tenant has a database with a search table, from which nothing was ever deleted, and a quota of 2.3 times its size. One fork must fit.
With `--control` the same rows are in a plain table."""
import json, subprocess, sys, time
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)
table = "CREATE TABLE s(x)" if "--control" in sys.argv else "CREATE VIRTUAL TABLE s USING fts5(x)"
assert fleet.sql(0, "acme.a", table) == (200, [[]])
fill = "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM c WHERE i<20000) INSERT INTO s SELECT hex(randomblob(30)) FROM c"
for _ in range(3):
    assert fleet.sql(0, "acme.a", fill) == (200, [[]])
size = lambda name: json.loads(fleet.http(0, "GET", f"/db/{name}")[1])["size_bytes"]
fork = lambda to: fleet.http(0, "POST", "/db/acme.a/fork", json.dumps({"to": to}))
assert fork("free")[0] == 200
limit = int(2.3 * size("acme.a"))
subprocess.run([BIN / "roost", "tenant", "quota", "acme", "--storage", str(limit), "--url", f"http://127.0.0.1:{fleet.ports[0]}"], check=True, stdout=subprocess.DEVNULL)
time.sleep(3)
status, body = fork("acme.b")
verdict(status == 200, f"the source has {size('acme.a')} bytes and a fork {size('free')}; under a quota of {limit} a fork gets {status} {body[:60]}")
