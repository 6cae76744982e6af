"""The changelog's upgrade step for an unused OFF that an earlier job left is `roost sql --prefix P "PRAGMA foreign_keys = ON"`. That exits with 0
and does nothing, since the job runs it inside a transaction, where an ON no longer counts. The application's cascades stay refused.
With f8073616 the same command works. The control sends the ON to the one database, without --prefix."""
import os, subprocess, sys
from pathlib import Path
import fleet as harness
from fleet import BIN, Fleet, verdict

OLD = harness.BIN = Path(os.environ["ROOST_OLD"]).resolve()
fleet = Fleet(nodes=1)


def sql(binaries, *words):
    return subprocess.run([binaries / "roost", "sql", *words], capture_output=True, env={"ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"}).returncode


assert fleet.sql(0, "app-1", "CREATE TABLE users(id INTEGER PRIMARY KEY)", "CREATE TABLE posts(user REFERENCES users ON DELETE CASCADE)",
                 "INSERT INTO users VALUES (1)", "INSERT INTO posts VALUES (1)") == (200, [[]] * 4)
assert sql(OLD, "--prefix", "app-", "PRAGMA foreign_keys = OFF; ALTER TABLE users ADD email", "--dry-run") == 0
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
harness.BIN = BIN
fleet.start(0)
assert "foreign_keys = OFF" in fleet.sql(0, "app-1", "DELETE FROM users")[1][0]
code = sql(BIN, *(["app-1"] if "--control" in sys.argv else ["--prefix", "app-"]), "PRAGMA foreign_keys = ON")
deleted = fleet.sql(0, "app-1", "DELETE FROM users")
verdict(deleted == (200, [[]]), f"the ON exited with {code}, and the application's DELETE then got {str(deleted)[:160]}")
