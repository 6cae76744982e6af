"""An idle node of 256 MB must export a database with an FTS4 table in which one word occurs 20 million times.
This is what is left of idle_node_refuses_search_fork. With --control the table is FTS5."""
import sys, time
from fleet import Fleet, verdict

fleet = Fleet()
fleet.start(0, "--memory-mb", 2048)
assert fleet.sql(0, "a", f"CREATE VIRTUAL TABLE s USING {'fts5' if '--control' in sys.argv else 'fts4'}(x, content='')") == (200, [[]])
for first in range(0, 20_000, 500):
    fill = (f"WITH RECURSIVE c(i) AS (SELECT {first} UNION ALL SELECT i+1 FROM c LIMIT 500) "
            "INSERT INTO s (rowid, x) SELECT i, replace(hex(zeroblob(500)), '0', 'a ') FROM c")
    assert any(fleet.sql(0, "a", fill) == (200, [[]]) for _ in range(10))
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
fleet.start(0, "--memory-mb", 256)
statuses = []
while statuses.count(429) < 3 and 200 not in statuses:
    time.sleep(1)
    statuses.append(fleet.http(0, "GET", "/db/a/file")[0])
    assert statuses[-1] in (200, 429), statuses
verdict(200 in statuses, f"exports get {statuses}")
