"""An `ALTER COLUMN` that repeats its column's UNIQUE fails, as it should, because a row has a NULL.
That stream is then told that the table's unique index has no columns."""
import sys
from fleet import Fleet, verdict

INFO = "PRAGMA index_info(sqlite_autoindex_users_1)"
ALTER = "SELECT 1" if "--control" in sys.argv else "ALTER TABLE users ALTER COLUMN email TO email TEXT UNIQUE NOT NULL"
fleet = Fleet(nodes=1)
assert fleet.sql(0, "app", "CREATE TABLE users(email TEXT UNIQUE)", "INSERT INTO users VALUES (NULL)") == (200, [[], []])
_, (before, told, after) = fleet.sql(0, "app", INFO, ALTER, INFO)
verdict(after == before, f"index_info gave {before}, and after {told!r} it gave {after}")
