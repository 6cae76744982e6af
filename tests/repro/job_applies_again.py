"""`roost sql --prefix` is to apply a script that writes once to each database, however often it is run. But among the first databases it leaves no
mark where an `IF EXISTS` or `IF NOT EXISTS` had nothing to do, even under `--job NAME`. So the same command, which had ended with 0, applies
there when it is run again. Here a deploy's two jobs are run twice, and the first drops the table that the second made, with its rows."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

CONTROL = sys.argv[2:] == ["--control"]
JOBS = {"drop-old-tags": "DROP TABLE IF EXISTS tags", "add-new-tags": "CREATE TABLE tags(name, colour)"}
fleet, names = Fleet(nodes=1), ["agent-1", "agent-2", "agent-3"]
for name in names:
    assert fleet.sql(0, name, "CREATE TABLE messages(body)") == (200, [[]])
for name in names if CONTROL else names[2:]:
    assert fleet.sql(0, name, "CREATE TABLE tags(old)") == (200, [[]])


def deploy():
    for job, sql in JOBS.items():
        ran = subprocess.run([BIN / "roost", "sql", "--prefix", "agent-", sql, "--job", job], capture_output=True, text=True, check=True,
                             env={"ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
        print(ran.stderr.strip())


deploy()
for name in names:
    assert fleet.sql(0, name, "INSERT INTO tags VALUES ('urgent', 'red')") == (200, [[]])
deploy()
found = [fleet.sql(0, name, "SELECT name FROM tags")[1][0] for name in names]
verdict(found == [[["urgent"]]] * 3, f"after the same two jobs were run again, the databases have {found}")
