"""Amid a rolling upgrade from d96828e8 or 6eb8f3a7, a job rebuilds a parent with no pragma, as Alembic writes it. It exited 0, and had
deleted the child rows of every database whose owner is not upgraded yet. Needs $ROOST_OLD. `--control` upgrades both nodes first."""
import json, os, subprocess, sys, time
import fleet as library
from fleet import BIN, Fleet, Path, verdict

fleet = Fleet()
library.BIN = Path(os.environ["ROOST_OLD"]).resolve()
fleet.start(0)
library.BIN = BIN
fleet.start(1)
if "--control" in sys.argv:
    fleet.nodes[0].terminate()
    fleet.nodes[0].wait()
    fleet.start(0)
time.sleep(3)
names = [f"agent-{i}" for i in range(12)]
for name in names:
    assert fleet.sql(1, name, "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)",
                     "INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)") == (200, [[]] * 4)
script = "BEGIN; CREATE TABLE n(id INTEGER PRIMARY KEY, x); INSERT INTO n(id) SELECT id FROM p; DROP TABLE p; ALTER TABLE n RENAME TO p; COMMIT"
code = subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[1]}", "--prefix", "agent-", script]).returncode
left = [(json.loads(fleet.http(1, "GET", f"/db/{name}")[1])["owner"], fleet.sql(1, name, "SELECT count(*) FROM c")[1][0][0][0]) for name in names]
upgraded = [name for name, (owner, _) in zip(names, left) if owner == "n1"]
assert all(fleet.sql(1, name, "SELECT x FROM p") == (200, [[[None]]]) for name in upgraded), "an upgraded owner did not apply it"
verdict(all(count == "1" for _, count in left), f"the job exited {code}, and (owner, child rows) is {sorted(left)}")
