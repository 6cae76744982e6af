"""An imported file has auto_vacuum = FULL and 98 MiB of history. A retention job deletes the oldest four fifths.
Roost refuses it for changing over 64 MiB, although stock SQLite's commit has far fewer pages: it seems to count pages that the commit cuts off.
`PRAGMA auto_vacuum` does nothing on Roost, so the mode cannot be changed. Control: the same rows with auto_vacuum = NONE.
"""
import json, sqlite3, sys
from fleet import Fleet, rows, verdict

CONTROL = "--control" in sys.argv
CLEANUP = ["DELETE FROM history WHERE id <= 80000"]
fleet = Fleet(nodes=1)
path = fleet.dir / "app.db"
stock = sqlite3.connect(path, isolation_level=None)
stock.executescript(f"""PRAGMA auto_vacuum = {"NONE" if CONTROL else "FULL"}; CREATE TABLE settings (x);
    CREATE TABLE history (id INTEGER PRIMARY KEY, body); INSERT INTO history (body) {rows(100_000, 900)}""")
assert fleet.http(0, "PUT", "/db/app/file", path.read_bytes())[0] == 200
stock.executescript("PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0; PRAGMA cache_size = -500000; PRAGMA secure_delete = OFF;" + ";".join(CLEANUP))
written = path.with_name("app.db-wal").stat().st_size >> 10
assert written < 64 << 10
status, got = fleet.sql(0, "app", *CLEANUP)
assert status == 200
size = json.loads(fleet.http(0, "GET", "/db/app")[1])["size_bytes"] >> 10
verdict(not any(isinstance(result, str) for result in got), f"SQLite writes {written} KiB; on Roost the database has {size} KiB, after: {str(got)[:110]}")
