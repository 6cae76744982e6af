"""This release's `roost sql --prefix` relies on pragmas that an owner of f8073616 ($ROOST_OLD) ignores without a word. Amid a rolling upgrade,
one job fails on the upgraded owner's databases, and deletes protected rows in the others. With --control both nodes are upgraded."""
import os, subprocess, sys, time
from pathlib import Path
import fleet as harness
from fleet import BIN, Fleet, verdict

fleet = Fleet()
harness.BIN = BIN if "--control" in sys.argv else Path(os.environ["ROOST_OLD"]).resolve()
fleet.start(0)
harness.BIN = BIN
fleet.start(1)
time.sleep(3)
names = [fleet.databases_on(i, 1, f"on{i}-")[0] for i in (0, 1)]
for db in names:
    fleet.sql(1, db, "CREATE TABLE p(id INTEGER PRIMARY KEY, v)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)",
              "CREATE TABLE r(p REFERENCES p ON DELETE RESTRICT)", "INSERT INTO p VALUES (1, 1)", "INSERT INTO c VALUES (1)", "INSERT INTO r VALUES (1)")
subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[1]}", "--prefix", "on",
                "BEGIN; PRAGMA defer_foreign_keys = ON; UPDATE p SET v = 2; COMMIT; REPLACE INTO p VALUES (1, 3)"], capture_output=True)
left = [fleet.sql(1, db, "SELECT count(*) FROM c")[1][0][0][0] for db in names]
verdict(left == ["1", "1"], f"child rows left: {left[0]} at the first node, {left[1]} at the upgraded one")
