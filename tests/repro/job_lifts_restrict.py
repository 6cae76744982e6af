"""A script defers foreign keys for one statement, and turns that off again. SQLite and `roost shell` refuse its later REPLACE of a user, for an
ON DELETE RESTRICT. `roost sql --prefix` leaves the OFF out, and while keys are deferred SQLite skips RESTRICT. So the job exits 0, and the
REPLACE has deleted the user's posts by cascade. With `commit` only the COMMIT ends the deferral. The control has no pragmas."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

ON, OFF = ("", "") if "--control" in sys.argv else ("PRAGMA defer_foreign_keys = ON;", "PRAGMA defer_foreign_keys = OFF;")
OFF *= "commit" not in sys.argv
SCRIPT = f"BEGIN; {ON} UPDATE users SET name = 'Ann'; COMMIT; {OFF} REPLACE INTO users VALUES (1, 'admin');"
fleet = Fleet(nodes=1)


def outcome(db, *command):
    assert fleet.sql(0, db, {"type": "sequence", "sql": """CREATE TABLE users(id INTEGER PRIMARY KEY, name);
        CREATE TABLE posts(user REFERENCES users ON DELETE CASCADE); CREATE TABLE invoices(user REFERENCES users ON DELETE RESTRICT);
        INSERT INTO users VALUES (1, 'ann'); INSERT INTO posts VALUES (1); INSERT INTO invoices VALUES (1)"""}) == (200, [[]])
    ran = subprocess.run([BIN / "roost", *command], input=SCRIPT.encode(), capture_output=True, env={"HOME": fleet.dir, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
    return ran.returncode, len(fleet.sql(0, db, "SELECT * FROM posts")[1][0])


assert outcome("trial", "shell", "trial") == (1, 1)
code, posts = outcome("app-1", "sql", "--prefix", "app-", "-")
verdict(posts == 1, f"the shell refused the REPLACE and kept the post; the job exited with {code}, and left {posts} of 1")
