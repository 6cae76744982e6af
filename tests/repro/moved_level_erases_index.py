"""An FTS4 table has a full level of over 8 MiB, which the next write moves up unmerged. If that write has two rows in falling order, the move
flushes the table again from inside its own flush. `INSERT OR IGNORE` is then acknowledged, but no search finds its rows, and the index is corrupt.
With `plain`, an ordinary INSERT fails with "constraint failed". With `large`, an ordinary INSERT of a long row and a short one ends the node."""
import sys, time
from fleet import Fleet, verdict

words = lambda count: f"replace(hex(zeroblob({count // 2})), '0', '0 ')"
fleet = Fleet(nodes=1)
fleet.sql(0, "docs", "CREATE VIRTUAL TABLE f USING fts4(x)")
for _ in range(16):
    assert fleet.sql(0, "docs", f"INSERT INTO f VALUES ({words(400_000 if '--control' in sys.argv else 600_000)})") == (200, [[]])
if "large" in sys.argv:
    told = fleet.sql(0, "docs", f"INSERT INTO f VALUES ({words(1_200_000)} || 'apple'), ('apple')")
else:
    told = fleet.sql(0, "docs", f"INSERT {'' if 'plain' in sys.argv else 'OR IGNORE'} INTO f(docid, x) VALUES (200, 'apple'), (100, 'apple')")
after = fleet.sql(0, "docs", "SELECT count(*) FROM f WHERE docid > 16", "SELECT count(*) FROM f WHERE f MATCH 'apple'", "PRAGMA integrity_check")
time.sleep(0 if after[0] else 3)
verdict((told, after) == ((200, [[]]), (200, [[["2"]], [["2"]], [["ok"]]])),
        f"the insert gave {told}; rows, matches and integrity are {after}; the node's exit code is {fleet.nodes[0].poll()}")
