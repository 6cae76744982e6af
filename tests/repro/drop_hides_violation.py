"""A transaction breaks a deferred foreign key, and then drops two unrelated tables, the parent first. The second DROP takes its rows off the count
of violations, where the first never put them. So the COMMIT succeeds with foreign keys on, and an orphan is stored."""
import sqlite3, sys
from fleet import Fleet, verdict

LATE = "DEFERRABLE INITIALLY DEFERRED"
SCHEMA = f"""CREATE TABLE users(id INTEGER PRIMARY KEY); CREATE TABLE orders(user REFERENCES users {LATE});
CREATE TABLE blogs(id INTEGER PRIMARY KEY); CREATE TABLE posts(id INTEGER PRIMARY KEY, blog REFERENCES blogs {LATE});
CREATE TABLE likes(post REFERENCES posts {LATE}); INSERT INTO blogs VALUES (1); INSERT INTO posts VALUES (1, 1);"""
ORDER = ["blogs", "posts", "likes"][::-1 if "--control" in sys.argv else 1]
MIGRATION = "BEGIN; INSERT INTO orders VALUES (9);" + "".join(f"DROP TABLE {name};" for name in ORDER) + "COMMIT"
try:
    sqlite3.connect(":memory:").executescript("PRAGMA foreign_keys = ON;" + SCHEMA + MIGRATION)
    raise RuntimeError("SQLite should refuse it")
except sqlite3.IntegrityError:
    pass
fleet = Fleet(nodes=1)
assert fleet.sql(0, "app", {"type": "sequence", "sql": SCHEMA}, "PRAGMA foreign_keys") == (200, [[], [["1"]]])
told = fleet.sql(0, "app", {"type": "sequence", "sql": MIGRATION})
_, [orphans] = fleet.sql(0, "app", "PRAGMA foreign_key_check")
verdict(orphans == [], f"the transaction gave {told}, and left the orphans {orphans}")
