"""A deletion of a name that is deleted already gets 404, and yet is carried out. It erases the replies that have been kept since, so the repeat
of a write that had failed is told that it was executed and deleted. It also forgets an unused `foreign_keys = OFF`, so a DELETE then cascades.

Breaks D7, and "a request that is refused as a whole neither leaves [an unused OFF] nor ends one". The control leaves out the second deletion.
"""
import sys
from fleet import Fleet, verdict

fleet = Fleet(nodes=1)
assert fleet.sql(0, "a", "CREATE TABLE t(x)") == (200, [[]])
assert fleet.http(0, "DELETE", "/db/a")[0] == 200


def write():
    return fleet.sql(0, "a", "INSERT INTO t VALUES (1)", headers={"Idempotency-Key": "once"})


first = write()
assert first[0] == 200 and "no such table" in first[1][0]
assert fleet.sql(0, "a", "PRAGMA foreign_keys = OFF") == (200, [[]])
if "--control" not in sys.argv:
    assert fleet.http(0, "DELETE", "/db/a")[0] == 404
repeat = write()
assert fleet.sql(0, "a", "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)",
                 "INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)") == (200, [[]] * 4)
_, (_, [[children]]) = fleet.sql(0, "a", "DELETE FROM p", "SELECT count(*) FROM c")
verdict(repeat == first and children == "1", f"a failed write got {first[0]} and its repeat {repeat[0]}; after an unused OFF, {children} of 1 child rows are left")
