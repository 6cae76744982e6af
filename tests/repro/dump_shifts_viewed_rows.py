"""A search table's content is a view with a WHERE, over a table with a text key and a deleted row. `.dump` renumbers the rows, and
`roost import` does not notice, though the last row is indexed. A search then finds another row. It needs the `sqlite3` command."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)
SCRIPT = f"""CREATE TABLE notes(id TEXT PRIMARY KEY, body, hidden);
INSERT INTO notes VALUES ('a', 'ant', 0), ('b', 'bee', 1), ('c', 'cat', 0), ('d', 'dog', 0);
DELETE FROM notes WHERE id = 'a' AND {"--control" not in sys.argv};
CREATE VIEW shown AS SELECT rowid AS number, body FROM notes WHERE NOT hidden;
CREATE VIRTUAL TABLE search USING fts5(body, content=shown, content_rowid=number); INSERT INTO search(search) VALUES ('rebuild');"""
(fleet.dir / "dump.sql").write_bytes(subprocess.check_output(["sqlite3", ":memory:", SCRIPT, ".dump"]))
ran = subprocess.run([BIN / "roost", "import", "app", fleet.dir / "dump.sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}"],
                     capture_output=True, text=True, env={"HOME": fleet.dir, "TMPDIR": fleet.dir})
_, [found] = fleet.sql(0, "app", "SELECT body FROM search('cat')")
verdict("search table" in ran.stderr or found == [["cat"]], f"the import exited with {ran.returncode}, and a search for cat gives {found}")
