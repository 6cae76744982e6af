"""A node of an earlier release ($ROOST_OLD) forks a database from whose search table a word has been deleted. The fork must not have
that word, once the fleet has this release. With --control this release makes the fork."""
import os, sys
from pathlib import Path
import fleet as harness
from fleet import BIN, Fleet, verdict

fleet = Fleet()
harness.BIN = BIN if "--control" in sys.argv else Path(os.environ["ROOST_OLD"]).resolve()
fleet.start(0)
for sql in "CREATE VIRTUAL TABLE s USING fts5(x)", "INSERT INTO s VALUES ('kept'), ('forgotten')", "DELETE FROM s WHERE x = 'forgotten'":
    assert fleet.sql(0, "a", sql) == (200, [[]])
assert fleet.http(0, "POST", "/db/a/fork", '{"to": "b"}')[0] == 200
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
harness.BIN = BIN
fleet.start(0)
[[[blocks]]] = fleet.sql(0, "b", "SELECT count(*) FROM s_data WHERE instr(block, CAST('rgotten' AS BLOB))")[1]
verdict(blocks == "0", f"{blocks} blocks of the fork's index have the deleted word")
