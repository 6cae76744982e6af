"""`roost import` refused a sound plain `.dump` whose vec0 table, R-tree or sizeless FTS5 table goes by an INTEGER PRIMARY KEY, because an unrelated
table has a TEXT key. `--control` leaves out that table's rows. Needs the sqlite3 command.
With `as-many`, that table has just as many rows as an index that stands alone, which was refused too.
A dump does not show which table an index goes by, so each needs `--allow-new-rowids`, unless the dump has renumbered nothing."""
from fleet import *

fleet, refused = Fleet(), []
fleet.start(0, "--sqlite-vec")
roost = lambda *words: subprocess.run([BIN / "roost", *words, "--url", f"http://127.0.0.1:{fleet.ports[0]}"], capture_output=True, text=True)
DOCS = ["CREATE TABLE docs(id INTEGER PRIMARY KEY)", "INSERT INTO docs VALUES (1), (2), (5)"]
# The statements, and how many rows the unrelated table has.
CASES = {
    "own-key": (["CREATE VIRTUAL TABLE v USING vec0(id INTEGER PRIMARY KEY, e float[1], +note text)",
                 "INSERT INTO v VALUES (1, '[1]', 'a'), (2, '[2]', 'b')", "DELETE FROM v WHERE id = 1"], 1),
    "stale-vector": (DOCS + ["CREATE VIRTUAL TABLE v USING vec0(e float[1])", "INSERT INTO v(rowid, e) SELECT id, json_array(id) FROM docs", "DELETE FROM docs WHERE id = 2"], 4),
    "stale-box": (DOCS + ["CREATE VIRTUAL TABLE v USING rtree(id, a, b)", "INSERT INTO v SELECT id, id, id FROM docs", "DELETE FROM docs WHERE id = 2"], 4),
    "stale-words": (DOCS + ["CREATE VIRTUAL TABLE v USING fts5(t, content='', columnsize=0)", "INSERT INTO v(rowid, t) SELECT id, 'w' FROM docs", "DELETE FROM docs WHERE id = 2"], 4),
    "split": (DOCS + ["CREATE TABLE notes(id INTEGER PRIMARY KEY)", "INSERT INTO notes VALUES (7), (9)", "CREATE VIRTUAL TABLE v USING rtree(id, a, b)",
                      "INSERT INTO v SELECT id, id, id FROM (SELECT id FROM docs UNION SELECT id FROM notes)"], 5),
    "repeated": (["CREATE TABLE uses(box)", "INSERT INTO uses VALUES (7), (7), (9)", "CREATE VIRTUAL TABLE v USING rtree(id, a, b)", "INSERT INTO v VALUES (7, 0, 0), (9, 0, 0)"], 2),
    "alone": (["CREATE VIRTUAL TABLE v USING rtree(id, a, b)", "INSERT INTO v VALUES (7, 0, 0), (9, 0, 0)"], 2 if "as-many" in sys.argv else 4),
}
CASES |= {f"{db}-as-many": (statements, 3) for db, (statements, _) in CASES.items() if db.startswith("stale")}
for db, (statements, count) in CASES.items():
    other = [f"INSERT INTO settings VALUES ('k{i}', 'v')" for i in range(0 if "--control" in sys.argv else count)]
    made = fleet.sql(0, f"source-{db}", *statements, "CREATE TABLE settings(key TEXT PRIMARY KEY, value)", *other)
    file, dump = fleet.dir / f"{db}.db", fleet.dir / "dump.sql"
    assert not any(isinstance(it, str) for it in made[1]) and roost("export", f"source-{db}", file).returncode == 0, made
    dump.write_bytes(subprocess.check_output(["sqlite3", file, ".dump"]))
    if (ran := roost("import", db, dump, *["--allow-new-rowids"] * ("--control" not in sys.argv or db == "repeated"))).returncode:
        refused.append(db)
        print(ran.stderr.strip())
verdict(not refused, f"refused: {refused}")
