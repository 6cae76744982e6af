"""A search table's content has rowids from 0, as Python's `enumerate` gives, and no INTEGER PRIMARY KEY. A plain `.dump` renumbers it from 1.
The index shows that, since it has a row 0 that the content lacks, but `roost import` accepts the dump. Every search then gives its match's neighbour.
The control's rowids begin at 2, and its dump is refused. Needs the sqlite3 command."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)
values = ", ".join(map(str, enumerate(["apple", "banana", "cherry"], 2 if "--control" in sys.argv else 0)))
script = f"""CREATE TABLE docs(body); INSERT INTO docs(rowid, body) VALUES {values};
    CREATE VIRTUAL TABLE search USING fts5(body, content=docs); INSERT INTO search(search) VALUES ('rebuild');"""
(fleet.dir / "dump.sql").write_bytes(subprocess.check_output(["sqlite3", ":memory:", script, ".dump"]))
ran = subprocess.run([BIN / "roost", "import", "app", fleet.dir / "dump.sql"], capture_output=True, text=True,
                     env={"TMPDIR": fleet.dir, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
if "renumbered" in ran.stderr:
    verdict(True, "the dump was refused")
assert ran.returncode == 0, ran.stderr
_, [found] = fleet.sql(0, "app", "SELECT body FROM search WHERE search MATCH 'banana'")
verdict(found == [["banana"]], f"the import succeeded, and a search for banana gives {found}")
