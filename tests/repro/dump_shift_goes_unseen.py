"""A plain `.dump` renumbers a table, and nothing in the dump shows that its search table is joined to it by rowid. That has no content,
or with `changed` it has text that was changed on its way in. The import was accepted, and a search found its match's neighbour. Needs the sqlite3 command."""
from fleet import *

module = "fts5(words)" if "changed" in sys.argv else "fts5(words, content='')"
script = f"""CREATE TABLE docs(id TEXT PRIMARY KEY, body); CREATE VIRTUAL TABLE search USING {module};
INSERT INTO docs VALUES ('a', 'Apple'), ('b', 'Banana'), ('c', 'Cherry'); DELETE FROM docs WHERE id = 'a';
INSERT INTO search(rowid, words) SELECT rowid, lower(body) FROM docs; INSERT INTO docs VALUES ('d', 'Date');"""
fleet = Fleet(nodes=1)
dump = fleet.dir / "dump.sql"
dump.write_bytes(subprocess.check_output(["sqlite3", ":memory:", script, ".dump" + " --preserve-rowids" * ("--control" in sys.argv)]))
ran = subprocess.run([BIN / "roost", "import", "app", dump, "--url", f"http://127.0.0.1:{fleet.ports[0]}"], capture_output=True, text=True)
assert ran.returncode == 0 or "renumbered" in ran.stderr, ran.stderr
found = fleet.sql(0, "app", "SELECT body FROM search JOIN docs ON docs.rowid = search.rowid WHERE search MATCH 'banana'")
verdict(ran.returncode != 0 or found == (200, [[["Banana"]]]), f"the import exited with {ran.returncode}, and a search for banana gives {found}")
