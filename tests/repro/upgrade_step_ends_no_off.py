"""The changelog's upgrade step for an unused OFF that an earlier job left is `roost sql --prefix P "PRAGMA foreign_keys = ON"`. That exits with 0
and does nothing, since the job runs it inside a transaction, where an ON no longer counts. The application's cascades stay refused.
The control sends the ON to the one database, without --prefix."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)


def sql(*words: str) -> int:
    return subprocess.run([BIN / "roost", "sql", *words], capture_output=True, env={"ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"}).returncode


assert fleet.sql(0, "app-1", "CREATE TABLE users(id INTEGER PRIMARY KEY)", "CREATE TABLE posts(user REFERENCES users ON DELETE CASCADE)",
                 "INSERT INTO users VALUES (1)", "INSERT INTO posts VALUES (1)") == (200, [[]] * 4)
assert fleet.sql(0, "app-1", "PRAGMA foreign_keys = OFF") == (200, [[]])
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
fleet.start(0)
assert "foreign_keys = OFF" in fleet.sql(0, "app-1", "DELETE FROM users")[1][0]
code = sql(*(["app-1"] if "--control" in sys.argv else ["--prefix", "app-"]), "PRAGMA foreign_keys = ON")
deleted = fleet.sql(0, "app-1", "DELETE FROM users")
verdict(deleted == (200, [[]]), f"the ON exited with {code}, and the application's DELETE then got {str(deleted)[:160]}")
