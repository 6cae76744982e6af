"""history.md's steps for erasing deleted rows (export, delete, import) left a tenant that was within its quota without its database.

The database has an FTS5 table, and fills most of its quota. An export merges the index in a copy, which writes the new index before
it frees the old, so the file was half as long again. With `bucket` the export is made without a node. `--control` merges the index first.
"""
import json, subprocess, sys
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet(nodes=1)
env = {**KEYS, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}", "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}"}


def roost(*args):
    done = subprocess.run([BIN / "roost", *map(str, args)], env=env, capture_output=True, text=True, cwd=fleet.dir, stdin=subprocess.DEVNULL)
    print("roost", *args[:2], "->", done.returncode, done.stderr.strip()[:120])
    return done.returncode


words = " || ' ' || ".join(["hex(randomblob(6))"] * 4)
fill = f"WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM c WHERE i<8000) INSERT INTO s SELECT {words} FROM c"
merge = ["INSERT INTO s(s) VALUES ('optimize')"] * ("--control" in sys.argv)
for sql in ["CREATE VIRTUAL TABLE s USING fts5(body)", *[fill] * 6, "DELETE FROM s WHERE rowid = 7", *merge]:
    assert fleet.sql(0, "acme.notes", sql) == (200, [[]])
size = json.loads(fleet.http(0, "GET", "/db/acme.notes")[1])["size_bytes"]
found = lambda: fleet.sql(0, "acme.notes", "SELECT count(*), sum(rowid) FROM s('a*')")
before = found()
assert roost("tenant", "quota", "acme", "--storage", size * 5 // 4) == 0

assert roost("export", "acme.notes", "notes.sqlite", *["--bucket", "s3://repro"] * ("bucket" in sys.argv)) == 0
over = roost("import", "acme.notes", "notes.sqlite")
assert roost("delete", "acme.notes", "--yes") == 0
after = roost("import", "acme.notes", "notes.sqlite")
exported = (fleet.dir / "notes.sqlite").stat().st_size
verdict(over == after == 0 and found() == before,
        f"a database of {size} bytes, under a quota of {size * 5 // 4}, exported as {exported}; its import exited with {over}, and after a deletion with {after}")
