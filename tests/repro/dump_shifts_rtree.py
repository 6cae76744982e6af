"""A plain `.dump` renumbers a table whose rowids an R-tree or a `vec0` table holds. `roost import` exited 0, and a query then found another row.
It must accept the dump if that keeps its rowids, and with `--allow-new-rowids` if the index goes by a key or stands alone. Needs the sqlite3 command.
With `partial` the index leaves out a row."""
from fleet import *

fleet, wrong = Fleet(), []
fleet.start(0, "--sqlite-vec")
# The index, its columns, the values for a key, and what finds the second row.
KINDS = [("rtree(id, low, high)", "id, low, high", "{0}, {0}, {0}", "low = {0}"),
         ("rtree(id, low, high, +note)", "id, low, high", "{0}, {0}, {0}", "low = {0}"),
         ("vec0(e float[1])", "rowid, e", "{0}, json_array({0})", "e MATCH '[{0}]' AND k = 1"),
         ("vec0(e float[1], +note text)", "rowid, e", "{0}, json_array({0})", "e MATCH '[{0}]' AND k = 1")]


def roost(*words):
    return subprocess.run([BIN / "roost", *words, "--url", f"http://127.0.0.1:{fleet.ports[0]}"], capture_output=True, text=True)


for number, (module, columns, values, finds) in enumerate(KINDS):
    for case, key, flag in ("shifted", "rowid", ""), ("preserved", "rowid", " --preserve-rowids"), ("keyed", "code", ""), ("alone", "code + 1", ""):
        if case == "alone" and "note" not in module:
            continue
        db, file, dump = f"{case}{number}", fleet.dir / f"{case}{number}.db", fleet.dir / "dump.sql"
        made = fleet.sql(0, f"source-{db}", "CREATE TABLE places(name TEXT PRIMARY KEY, code)", f"CREATE VIRTUAL TABLE found USING {module}",
                         "INSERT INTO places VALUES ('one', 10), ('two', 20), ('three', 30)", "DELETE FROM places WHERE rowid = 1",
                         "INSERT INTO places VALUES ('left out', 0), ('last', 50)" if "partial" in sys.argv and case == "shifted" else "SELECT 1",
                         f"INSERT INTO found({columns}) SELECT {values.format(key)} FROM places WHERE code",
                         "INSERT INTO places VALUES ('four', 40)" if case == "alone" else "SELECT 1")
        assert not any(isinstance(it, str) for it in made[1]) and roost("export", f"source-{db}", file).returncode == 0, made
        dump.write_bytes(subprocess.check_output(["sqlite3", file, ".dump" + flag]))
        ran = roost("import", db, dump, *["--allow-new-rowids"] * (case in ("keyed", "alone")))
        second = {"rowid": 2, "code": 20, "code + 1": 21}[key]
        got = fleet.sql(0, db, f"SELECT name FROM places WHERE {key} IN (SELECT rowid FROM found WHERE {finds.format(second)})")
        if got != (200, [[["two"]]]) and not (case == "shifted" and "renumbered" in ran.stderr):
            wrong.append((module, case, got, ran.stderr))
verdict(not wrong, f"wrongly refused or accepted: {wrong}")
