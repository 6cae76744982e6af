"""A migration says `PRAGMA foreign_keys = OFF` first and `ON` last, in one batch. It fails once, is mended, and succeeds. An ON inside a transaction
no longer ends an earlier stream's OFF, so from then on each of the application's cascading DELETEs is refused.
With `job`, nothing fails: `roost sql --prefix` runs that migration once, with the same result in every database."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

CONTROL = "--control" in sys.argv
MIGRATION = ["PRAGMA foreign_keys = OFF", "CREATE TABLE new_threads(id INTEGER PRIMARY KEY, title NOT NULL)",
             "INSERT INTO new_threads SELECT * FROM threads", "DROP TABLE threads", "ALTER TABLE new_threads RENAME TO threads",
             "PRAGMA foreign_keys = ON"]
fleet = Fleet(nodes=1)
assert fleet.sql(0, "app-1", "CREATE TABLE threads(id INTEGER PRIMARY KEY, title)", "CREATE TABLE messages(thread REFERENCES threads ON DELETE CASCADE)",
                 "INSERT INTO threads VALUES (1, NULL)", "INSERT INTO messages VALUES (1)") == (200, [[]] * 4)


def batch():
    """What `client.batch(MIGRATION, "write")` sends."""
    steps = [{"stmt": {"sql": sql}, "condition": {"type": "ok", "step": i - 1} if i else None}
             for i, sql in enumerate(["BEGIN IMMEDIATE", *MIGRATION, "COMMIT"])]
    steps.append({"stmt": {"sql": "ROLLBACK"}, "condition": {"type": "not", "cond": {"type": "ok", "step": len(steps) - 1}}})
    assert fleet.sql(0, "app-1", {"type": "batch", "batch": {"steps": steps}})[0] == 200


if "job" not in sys.argv and not CONTROL:
    batch()
fleet.sql(0, "app-1", "UPDATE threads SET title = ''")
if "job" in sys.argv:
    subprocess.run([BIN / "roost", "sql", "--prefix", "app-", ";".join(MIGRATION)], check=True,
                   env={"HOME": fleet.dir, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"}, capture_output=True)
else:
    batch()
_, ([[schema]], deleted) = fleet.sql(0, "app-1", "SELECT sql FROM sqlite_schema WHERE name = 'threads'", "DELETE FROM threads")
assert "NOT NULL" in schema, schema
verdict(deleted == [], f"after the migration succeeded, a DELETE gives {deleted or 'no error'}")
