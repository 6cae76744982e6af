"""An idle node of 256 MB must fork a database that it made: 120 MB with an FTS4 table in which one word is very common, and nothing was deleted.
With `--control` the table is FTS5."""
import sys, time
from fleet import Fleet, memory_limit, verdict

fleet = Fleet()
fleet.start(0, *memory_limit(256))
assert fleet.sql(0, "a", f"CREATE VIRTUAL TABLE s USING {'fts5' if '--control' in sys.argv else 'fts4'}(x)") == (200, [[]])
fill = "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM c WHERE i<200) INSERT INTO s SELECT replace(hex(zeroblob(500)), '0', 'a ') FROM c"
for _ in range(200):
    assert any(fleet.sql(0, "a", fill) == (200, [[]]) for _ in range(10))
replies = []
while len(replies) < 4 and 200 not in dict(replies):
    time.sleep(3)
    replies.append(fleet.http(0, "POST", "/db/a/fork", '{"to": "b"}'))
verdict(replies[-1][0] == 200, f"forks get {[status for status, _ in replies]}: {replies[-1][1][:140]}; an export gets {fleet.http(0, 'GET', '/db/a/file')[0]}")
