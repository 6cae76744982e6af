"""After `ALTER COLUMN`, a search for a deleted row's text finds another row.

Trigger: a contentless FTS5 table is kept by the usual triggers. A change of type converts '007' to 7, that row is deleted, and a new row takes its id.
Expected: a search for 007 finds nothing, or the ALTER is refused, as it is for external content. Roost finds the row 555. libSQL converts no rows, so its triggers stay right.
Cause: the conversion fires no trigger, so the delete trigger removes the word 7 and leaves 007. The guard of `alter_leaves_search_stale` covers only external content.
Control: the type stays TEXT. Packages: none.
"""
from fleet import *

CONTROL, fleet = "--control" in sys.argv, Fleet(nodes=1)
assert fleet.sql(0, "a", "CREATE TABLE parts (id INTEGER PRIMARY KEY, code TEXT)", "CREATE VIRTUAL TABLE s USING fts5(code, content = '')",
                 "CREATE TRIGGER i AFTER INSERT ON parts BEGIN INSERT INTO s (rowid, code) VALUES (new.id, new.code); END",
                 "CREATE TRIGGER d AFTER DELETE ON parts BEGIN INSERT INTO s (s, rowid, code) VALUES ('delete', old.id, old.code); END",
                 "INSERT INTO parts VALUES (1, '007')") == (200, [[]] * 5)
[altered] = fleet.sql(0, "a", f"ALTER TABLE parts ALTER COLUMN code TO code {'TEXT' if CONTROL else 'INTEGER'} NOT NULL")[1]
assert fleet.sql(0, "a", "DELETE FROM parts", "INSERT INTO parts (code) VALUES ('555')") == (200, [[], []])
[found] = fleet.sql(0, "a", "SELECT parts.code FROM s('007') JOIN parts ON id = s.rowid")[1]
verdict(found == [], f"the ALTER {'was refused' if altered else 'succeeded'}, and a search for the deleted 007 finds {found}")
