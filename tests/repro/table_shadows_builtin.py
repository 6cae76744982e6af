"""A database has tables with the names of SQLite's table-valued pragmas. Roost's own queries read those tables in the pragmas' place,
so a fork, an export, a job and an import failed, and a COMMIT let an orphan through."""
from fleet import *

NAMES = "table_info table_xinfo table_list index_list index_info index_xinfo foreign_key_list foreign_key_check page_count defer_foreign_keys"
SHADOWS = [f"CREATE TABLE pragma_{name}(parent)" for name in NAMES.split()] * ("--control" not in sys.argv)
SEARCH = ["CREATE VIRTUAL TABLE s USING fts5(x)", "INSERT INTO s VALUES ('kept'), ('secret')", "DELETE FROM s WHERE x = 'secret'", "CREATE VIRTUAL TABLE r USING rtree(id, a, b)"]
KEYS = ["CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p DEFERRABLE INITIALLY DEFERRED)", "INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)"]
fleet = Fleet(nodes=1)
assert not any(isinstance(it, str) for it in fleet.sql(0, "a", *SHADOWS, *SEARCH, *KEYS)[1])


def roost(*words):
    return subprocess.run([BIN / "roost", *words, "--url", f"http://127.0.0.1:{fleet.ports[0]}"], stdout=subprocess.DEVNULL).returncode == 0


dump, file = fleet.dir / "dump.sql", fleet.dir / "a.db"
dump.write_text(";\n".join([*SHADOWS, *SEARCH, ""]))
REBUILD = ["CREATE TABLE n(id INTEGER PRIMARY KEY)", "INSERT INTO n SELECT * FROM p", "DROP TABLE p", "ALTER TABLE n RENAME TO p"]
HIDES_ORPHAN = ["BEGIN", "DROP TABLE p", "CREATE TABLE p(id INTEGER PRIMARY KEY)", "INSERT INTO c VALUES (5)", "INSERT INTO p VALUES (1)", "COMMIT"]
works = {
    "fork": roost("fork", "a", "b"),
    "export": roost("export", "a", file) and b"secret" not in file.read_bytes(),
    "dump": roost("import", "d", dump),
    "vacuum": roost("sql", "--prefix", "a", "VACUUM"),
    "rebuild": roost("sql", "--prefix", "a", ";".join(["PRAGMA foreign_keys = ON", *REBUILD])),
    "commit": "FOREIGN KEY" in fleet.sql(0, "a", *HIDES_ORPHAN)[1][-1],
}
verdict(all(works.values()), f"these work: {works}")
