"""A migration of Drizzle's that rebuilds two tables says `PRAGMA foreign_keys = ON` after the first. `roost sql --prefix` used to apply it, and
kept every child row. Now it refuses it. With `split`, its advice to "make two jobs", with the ON at the second's start, deletes every child row."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

OFF, ON = "PRAGMA foreign_keys=OFF;", "PRAGMA foreign_keys=ON;"
USERS, POSTS = (f"CREATE TABLE __new_{t}(id INTEGER PRIMARY KEY, x); INSERT INTO __new_{t}(id) SELECT id FROM {t};"
                f"DROP TABLE {t}; ALTER TABLE __new_{t} RENAME TO {t};" for t in ["users", "posts"])
JOBS = [OFF + USERS + POSTS + ON] if "--control" in sys.argv else [OFF + USERS, ON + POSTS] if "split" in sys.argv else [OFF + USERS + ON + POSTS]
fleet = Fleet(nodes=1)
assert fleet.sql(0, "app-1", "CREATE TABLE users(id INTEGER PRIMARY KEY)", "CREATE TABLE posts(id INTEGER PRIMARY KEY)",
                 "CREATE TABLE likes(post REFERENCES posts ON DELETE CASCADE)", "INSERT INTO posts VALUES (1)", "INSERT INTO likes VALUES (1)") == (200, [[]] * 5)
codes = [subprocess.run([BIN / "roost", "sql", "--prefix", "app-", job], capture_output=True,
                        env={"HOME": fleet.dir, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"}).returncode for job in JOBS]
_, [[[likes]]] = fleet.sql(0, "app-1", "SELECT count(*) FROM likes")
verdict(not any(codes) and likes == "1", f"the exit codes are {codes}, and {likes} of 1 child rows are left")
