"""After `foreign_keys = ON` a job rebuilds a parent without one of its rows, and then renames it. It commits the orphan and exits 0.
SQLite refuses the script. `--control` leaves the last rename out."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)
fleet.sql(0, "a", "CREATE TABLE users(id INTEGER PRIMARY KEY)", "CREATE TABLE posts(user REFERENCES users(id))", "INSERT INTO users VALUES (1), (2)", "INSERT INTO posts VALUES (1), (2)")
script = """PRAGMA foreign_keys = ON; CREATE TABLE new(id INTEGER PRIMARY KEY); INSERT INTO new SELECT * FROM users WHERE id = 1;
DROP TABLE users; ALTER TABLE new RENAME TO users;""" + ("" if "--control" in sys.argv else "ALTER TABLE users RENAME TO accounts;")
code = subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--prefix", "a", script]).returncode
orphans = fleet.sql(0, "a", "PRAGMA foreign_key_check")[1][0]
verdict(code == 1 and not orphans, f"the job exited {code}, and the orphans are {orphans}")
