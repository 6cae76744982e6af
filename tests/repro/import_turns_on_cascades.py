"""An application that is moved from a SQLite file loses child rows to a statement that was harmless there, with no error or warning.

Trigger: the schema declares ON DELETE CASCADE, the application never turned foreign keys on (the default of Python's and Node's `sqlite3`), and it saves a parent with INSERT OR REPLACE.
Expected: 2 notes, as on the file; or a refusal; or a word about foreign keys from `roost import`. Roost leaves 0.
Cause: every stream starts with foreign keys on, as in libSQL, and no setting of a database changes that. api.md says so; the pages on importing and on clients do not.
Control: an upsert in place of the REPLACE. Packages: none.
"""
import sqlite3

from fleet import *

CONTROL, fleet = "--control" in sys.argv, Fleet(nodes=1)
SAVE = "INSERT INTO users VALUES (1, 'b') ON CONFLICT DO UPDATE SET name = 'b'" if CONTROL else "INSERT OR REPLACE INTO users VALUES (1, 'b')"
file = sqlite3.connect(source := fleet.dir / "app.db", isolation_level=None)
file.executescript("""CREATE TABLE users (id INTEGER PRIMARY KEY, name); CREATE TABLE notes (user REFERENCES users ON DELETE CASCADE, body);
INSERT INTO users VALUES (1, 'a'); INSERT INTO notes VALUES (1, 'x'), (1, 'y');""")
imported = subprocess.run([BIN / "roost", "import", "a", source, "--url", f"http://127.0.0.1:{fleet.ports[0]}"], env={"HOME": str(fleet.dir), "TMPDIR": str(fleet.dir)},
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=True)
is_warned = "foreign" in imported.stdout.lower()
file.execute(SAVE)
assert file.execute("SELECT count(*) FROM notes").fetchall() == [(2,)]
_, [[left]] = fleet.sql(0, "a", SAVE, "SELECT count(*) FROM notes")[1]
dump = fleet.dir / "app.sql"
dump.write_text("\n".join(file.iterdump()))
as_json = subprocess.run([BIN / "roost", "import", "b", dump, "--json", "--url", f"http://127.0.0.1:{fleet.ports[0]}"], capture_output=True, check=True)
is_warned &= json.loads(as_json.stdout).get("foreign_keys_cascade_to") == ["notes"]
verdict(left == "2" or is_warned, f"the import {'warned' if is_warned else 'gave no warning'}, and saving the user left {left} of 2 notes, where the file has 2")
