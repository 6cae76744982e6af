"""`roost sql DB -` runs a migration in Prisma's form, which fails on a NOT NULL before it reaches its foreign_keys=ON. The command has ended, and
locally its OFF would have ended with it. But from then on the application's cascading deletes are refused.
The control's script lacks the closing ON that the manual asks for. It fails at the same statement, and leaves nothing behind."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

SCRIPT = """PRAGMA defer_foreign_keys=ON; PRAGMA foreign_keys=OFF;
CREATE TABLE new_users(id INTEGER PRIMARY KEY, name NOT NULL); INSERT INTO new_users SELECT * FROM users;
DROP TABLE users; ALTER TABLE new_users RENAME TO users;""" + "PRAGMA foreign_keys=ON;" * ("--control" not in sys.argv) + "PRAGMA defer_foreign_keys=OFF;"
fleet = Fleet(nodes=1)
assert fleet.sql(0, "app", "CREATE TABLE users(id INTEGER PRIMARY KEY, name)", "CREATE TABLE posts(user REFERENCES users ON DELETE CASCADE)",
                 "INSERT INTO users VALUES (1, NULL)", "INSERT INTO posts VALUES (1)") == (200, [[]] * 4)


def command(script):
    return subprocess.run([BIN / "roost", "sql", "app", "-"], input=script, text=True, capture_output=True, env={"HOME": fleet.dir, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})


# A script of nothing but ON ends an earlier OFF, and one that reaches its own ON leaves none.
for script in ("PRAGMA foreign_keys=OFF", "PRAGMA foreign_keys=ON", "PRAGMA foreign_keys=OFF; CREATE TABLE other(a); PRAGMA foreign_keys=ON"):
    assert command(script).returncode == 0
ran = command(SCRIPT)
assert "NOT NULL" in ran.stderr, ran.stderr
told = fleet.sql(0, "app", "DELETE FROM users", "SELECT * FROM posts")
verdict(told == (200, [[], []]), f"after the failed command, the application's DELETE and its posts gave {told}")
