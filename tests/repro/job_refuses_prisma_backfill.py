"""A migration in Prisma's form adds a column to one table, and rebuilds another under foreign_keys=OFF with a new required relation, whose parent
row a seed makes afterwards. SQLite and `roost shell` run it, and so did a job. The job now fails at its COMMIT: the ALTER keeps the OFF from being
hoisted, and the closing defer_foreign_keys=OFF is left out. The control has no ALTER before the pragmas."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

SCRIPT = ("" if "--control" in sys.argv else "ALTER TABLE Post ADD COLUMN title TEXT;") + """
CREATE TABLE Team (id INTEGER NOT NULL PRIMARY KEY);
PRAGMA defer_foreign_keys=ON;
PRAGMA foreign_keys=OFF;
CREATE TABLE new_User (id INTEGER NOT NULL PRIMARY KEY, teamId INTEGER NOT NULL DEFAULT 1 REFERENCES Team (id) ON DELETE RESTRICT ON UPDATE CASCADE);
INSERT INTO new_User (id) SELECT id FROM User;
DROP TABLE User;
ALTER TABLE new_User RENAME TO User;
PRAGMA foreign_keys=ON;
PRAGMA defer_foreign_keys=OFF;"""
fleet = Fleet(nodes=1)


def outcome(db, *command):
    assert fleet.sql(0, db, "CREATE TABLE User(id INTEGER PRIMARY KEY)", "CREATE TABLE Post(id)", "INSERT INTO User VALUES (1)") == (200, [[]] * 3)
    return subprocess.run([BIN / "roost", *command], input=SCRIPT, text=True, capture_output=True, env={"HOME": fleet.dir, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})


assert outcome("trial", "shell", "trial").returncode == 0
job = outcome("app-1", "sql", "--prefix", "app-", "-")
verdict(job.returncode == 0, f"the shell ran the migration; the job exited with {job.returncode}: {job.stderr.splitlines()[0]}")
