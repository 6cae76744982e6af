"""ALTER COLUMN converts a child's key from '007' to 7. With foreign keys on, that makes an orphan with no error, where an UPDATE would fail."""
from fleet import *

fleet, key = Fleet(nodes=1), "7" if "--control" in sys.argv else "007"
SCHEMA = f"""CREATE TABLE agents(code TEXT PRIMARY KEY); CREATE TABLE jobs(agent TEXT, FOREIGN KEY(agent) REFERENCES agents);
INSERT INTO agents VALUES ('{key}'); INSERT INTO jobs VALUES ('{key}')"""
assert fleet.sql(0, "app", {"type": "sequence", "sql": SCHEMA}, "PRAGMA foreign_key_check") == (200, [[], []])
_, [_, told, orphans] = fleet.sql(0, "app", "PRAGMA foreign_keys = ON", "ALTER TABLE jobs ALTER COLUMN agent TO agent INTEGER", "PRAGMA foreign_key_check")
verdict(orphans == [], f"the ALTER gave {told}, and left the orphans {orphans}")
