"""A dump with a renumbered table must import with no flag if its indexes cannot refer to that table's old rowids. A file that a program is writing
under another name must not. Needs the sqlite3 command."""
import sqlite3
from fleet import *

SETTINGS = "CREATE TABLE settings(key TEXT PRIMARY KEY, value); INSERT INTO settings VALUES ('a', 'x'), ('b', 'y');"
DOCS = "CREATE TABLE docs(id INTEGER PRIMARY KEY, body); INSERT INTO docs VALUES (4, 'apple'), (9, 'pear');"
INDEX = "CREATE VIRTUAL TABLE s USING {}; INSERT INTO s(s) VALUES ('rebuild');"
SOUND = {"no-index": DOCS, "empty": "CREATE VIRTUAL TABLE s USING fts5(body); CREATE VIRTUAL TABLE r USING rtree(id, a, b);",
         "keyed-content": DOCS + INDEX.format("fts5(body, content=docs, content_rowid=id)") + "INSERT INTO docs VALUES (10, 'not indexed');",
         "fts4": DOCS + INDEX.format("fts4(body, content=docs)"), "no-gaps": INDEX.format("fts5(value, content=settings)")}
fleet, wrong = Fleet(nodes=1), []
dumps = {db: subprocess.check_output(["sqlite3", ":memory:", SETTINGS + script, ".dump"]) for db, script in SOUND.items()}
dumps["by-hand"] = (SETTINGS + "CREATE VIRTUAL TABLE s USING fts5(body); INSERT INTO s VALUES ('apple');").encode()


def imported(db, file):
    return subprocess.run([BIN / "roost", "import", db, file, "--url", f"http://127.0.0.1:{fleet.ports[0]}"], capture_output=True, text=True)


for db, dump in dumps.items():
    (fleet.dir / "dump.sql").write_bytes(dump)
    if (ran := imported(db, fleet.dir / "dump.sql")).returncode:
        wrong.append((db, ran.stderr))
program = sqlite3.connect(fleet.dir / "app.db", isolation_level=None)
program.executescript(f"{DOCS} BEGIN; INSERT INTO docs VALUES (1, zeroblob(9000000))")
os.link(fleet.dir / "app.db", fleet.dir / "link.db")
if "is writing" not in (ran := imported("link", fleet.dir / "link.db")).stderr:
    wrong.append(("link", ran.stderr))
verdict(not wrong, f"wrongly refused or accepted: {wrong}")
