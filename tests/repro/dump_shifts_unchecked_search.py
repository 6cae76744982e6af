"""A plain `.dump` renumbers a table with a deleted row. Its search table names no content, or none that can be compared. `roost import` must
refuse the dump where a search would find its match's neighbour, and with `--allow-new-rowids` accept it where the search goes by a key. Needs the sqlite3 command."""
import subprocess
from fleet import BIN, Fleet, verdict

BY_ROWID, BY_ID = ("rowid", "rowid"), ("rowid", "id")
# The search table, and which of its columns holds which of `docs`.
KINDS = [*((module, link) for module in ("fts5(words)", "fts4(words)", "fts3(words)", "fts5(words, content='')", "fts5(words, content='', columnsize=0)")
           for link in (BY_ROWID, BY_ID)),
         ("fts5(words, content=docs)", BY_ROWID), ("fts5(doc UNINDEXED, words)", ("doc", "id"))]
fleet, wrong = Fleet(nodes=1), []
for number, (module, (column, key)) in enumerate(KINDS):
    for has_trigger in (True, False):
        fill, db = f"INSERT INTO search({column}, words)", f"d{number}-{has_trigger:d}"
        rows = "INSERT INTO docs VALUES (10, 'apple'), (20, 'banana'), (30, 'cherry');"
        script = f"CREATE TABLE docs(id BIGINT PRIMARY KEY, body); CREATE VIRTUAL TABLE search USING {module};" + (
            f"CREATE TRIGGER indexing AFTER INSERT ON docs BEGIN {fill} VALUES (new.{key}, new.body); END; {rows}" if has_trigger
            else f"{rows} {fill} SELECT {key}, body FROM docs WHERE id > 10 OR {column == 'doc'};")
        script += "DELETE FROM docs WHERE id = 10;" + "DELETE FROM search WHERE doc = 10;" * (column == "doc")
        (fleet.dir / "dump.sql").write_bytes(subprocess.check_output(["sqlite3", ":memory:", script, ".dump"]))
        ran = subprocess.run([BIN / "roost", "import", db, fleet.dir / "dump.sql", *["--allow-new-rowids"] * (key == "id")], capture_output=True, text=True,
                             env={"TMPDIR": fleet.dir, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
        found = fleet.sql(0, db, f"SELECT body FROM search JOIN docs ON docs.{key} = search.{column} WHERE search MATCH 'banana'")
        if found != (200, [[["banana"]]]) and not (key == "rowid" and "renumbered" in ran.stderr):
            wrong.append((module, key, has_trigger, found))
verdict(not wrong, f"wrongly refused or accepted: {wrong}")
