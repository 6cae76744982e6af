"""A script turns foreign keys on, and drops a parent behind an `OFF` that SQLite ignores, since it is inside a transaction. On a file the
children go too. A job left them as orphans, and exited 0, where it must do the same or be refused. A job's counts of changes also began at 1.
The control has no `OFF`."""
import json, subprocess, sys
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)
assert fleet.sql(0, "app-1", "CREATE TABLE users(id INTEGER PRIMARY KEY)", "CREATE TABLE posts(user REFERENCES users ON DELETE CASCADE)",
                 "INSERT INTO users VALUES (1)", "INSERT INTO posts VALUES (1)") == (200, [[]] * 4)


def job(script):
    return subprocess.run([BIN / "roost", "sql", "--prefix", "app-", "-", "--url", f"http://127.0.0.1:{fleet.ports[0]}"], input=script.encode(),
                          capture_output=True, env={"HOME": fleet.dir}).returncode


assert job("CREATE TABLE counts AS SELECT changes(), total_changes()") == 0
code = job(f"PRAGMA foreign_keys = ON; BEGIN; {'' if '--control' in sys.argv else 'PRAGMA foreign_keys = OFF;'} DROP TABLE users; COMMIT;")
[counts], posts, users = fleet.sql(0, "app-1", "SELECT * FROM counts", "SELECT * FROM posts", "SELECT * FROM users")[1]
is_right = posts == [] if code == 0 else posts == users == [["1"]]
verdict(is_right and counts == ["0", "0"], f"the job exited with {code}, and left posts {posts} and users {json.dumps(users)}; a job's counts begin at {counts}")
