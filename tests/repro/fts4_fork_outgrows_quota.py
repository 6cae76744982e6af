"""A fork of a database with an FTS4 index and one deletion is 11% larger than its source, so a tenant with room for the source refuses it.
Before 7488510f, and in aa27ec44, the fork was vacuumed and came out smaller than its source. With --control nothing is deleted from the index."""
import json, subprocess, sys, time
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)
size = lambda name: json.loads(fleet.http(0, "GET", f"/db/{name}")[1])["size_bytes"]
fork = lambda to: fleet.http(0, "POST", "/db/acme.a/fork", json.dumps({"to": to}))
count = lambda n: f"WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM c WHERE i<{n}) "
words = " ".join(f"w{i}" for i in range(200))
script = ["CREATE TABLE t(k PRIMARY KEY, v)", count(20000) + "INSERT INTO t SELECT randomblob(16), i FROM c", "DELETE FROM t WHERE v % 3 = 0",
          "CREATE VIRTUAL TABLE s USING fts4(body)", *[count(175) + f"INSERT INTO s SELECT '{words}' FROM c"] * 4,
          *["DELETE FROM s WHERE rowid = 1"] * ("--control" not in sys.argv)]
assert fleet.sql(0, "acme.a", *script) == (200, [[]] * len(script))
assert fork("free")[0] == 200
limit = int(1.06 * size("acme.a"))
subprocess.run([BIN / "roost", "tenant", "quota", "copy", "--storage", str(limit), "--url", f"http://127.0.0.1:{fleet.ports[0]}"], check=True, stdout=subprocess.DEVNULL)
time.sleep(3)
status, body = fork("copy.a")
verdict(status == 200, f"the source has {size('acme.a')} bytes and a fork {size('free')}; under a quota of {limit} a fork gets {status} {body[:60]}")
