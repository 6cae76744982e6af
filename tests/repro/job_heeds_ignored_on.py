"""A script turns foreign keys off, runs a transaction that has a `PRAGMA foreign_keys = ON` inside (which SQLite ignores), turns them on, and
notes that it has run. `roost shell` keeps every child row. `roost sql --prefix` lets the inner ON end the OFF, so the DELETE after it
cascades, with exit code 0. The manual says that a statement which would differ is refused. The control has no inner ON."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

SCRIPT = f"""PRAGMA foreign_keys = OFF;
BEGIN;
ALTER TABLE users ADD email;
{"" if "--control" in sys.argv else "PRAGMA foreign_keys = ON;"}
DELETE FROM users;
INSERT INTO users VALUES (1, 'a@example.com');
COMMIT;
PRAGMA foreign_keys = ON;
INSERT INTO migrations VALUES (2);"""
fleet = Fleet(nodes=1)


def outcome(db, *command):
    assert fleet.sql(0, db, "CREATE TABLE users(id INTEGER PRIMARY KEY)", "CREATE TABLE posts(user REFERENCES users ON DELETE CASCADE)",
                     "CREATE TABLE migrations(n)", "INSERT INTO users VALUES (1)", "INSERT INTO posts VALUES (1)") == (200, [[]] * 5)
    ran = subprocess.run([BIN / "roost", *command], input=SCRIPT.encode(), capture_output=True, env={"HOME": fleet.dir, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
    return ran.returncode, len(fleet.sql(0, db, "SELECT * FROM posts")[1][0])


assert outcome("trial", "shell", "trial") == (0, 1)
code, posts = outcome("app-1", "sql", "--prefix", "app-", "-")
verdict(posts == 1, f"the shell kept the child row; the job exited with {code}, and left {posts} of 1")
