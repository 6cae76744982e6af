"""`roost import` takes a file without the commits in its program's `-wal`. By default the file has another name, as if it alone were mounted.
With `unreadable` the log cannot be read, and with `copied` the file alone was copied. With `--control` the program has closed it."""
import shutil, sqlite3, subprocess, sys
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)
file, other = fleet.dir / "app.db", fleet.dir / "other.db"
program = sqlite3.connect(file, isolation_level=None)
program.executescript("PRAGMA journal_mode = WAL; CREATE TABLE t(x); PRAGMA wal_checkpoint(TRUNCATE); INSERT INTO t VALUES (1), (2)")
is_closed = "--control" in sys.argv
if is_closed:
    program.close()
if "copied" in sys.argv or "unreadable" in sys.argv:
    shutil.copy(file, other)
else:
    file.rename(other)
if "unreadable" in sys.argv and not is_closed:
    # Not even root can read a directory as a file.
    (fleet.dir / "other.db-wal" / "inside").mkdir(parents=True)
code = subprocess.run([BIN / "roost", "import", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "app", other]).returncode
found = fleet.sql(0, "app", "SELECT count(*) FROM t")[1][0]
verdict(found == [["2"]] or code != 0 and not is_closed, f"import exited {code}, and of 2 rows there are {found}")
