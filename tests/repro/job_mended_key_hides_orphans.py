"""After `PRAGMA foreign_keys = ON`, a job rebuilds `users` to make `email` UNIQUE, which mends a malformed key of `invites`. The copy drops a
duplicate that `orders` refers to by a sound key. The job exited 0 and left the orphan. `--control` has no invites."""
from fleet import *

fleet = Fleet(nodes=1)
made = fleet.sql(0, "agent-1", "PRAGMA foreign_keys = OFF", "CREATE TABLE users(id INTEGER PRIMARY KEY, email)",
                 "CREATE TABLE orders(user REFERENCES users)", "CREATE TABLE invites(email REFERENCES users(email))",
                 "INSERT INTO users VALUES (1, 'a'), (2, 'a')", "INSERT INTO orders VALUES (1), (2)",
                 "SELECT 1 WHERE 0" if "--control" in sys.argv else "INSERT INTO invites VALUES ('a')", "PRAGMA foreign_keys = ON")
assert made == (200, [[]] * 8), made
script = """PRAGMA foreign_keys = ON; BEGIN; CREATE TABLE n(id INTEGER PRIMARY KEY, email UNIQUE); INSERT OR IGNORE INTO n SELECT * FROM users;
DROP TABLE users; ALTER TABLE n RENAME TO users; COMMIT"""
ran = subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--prefix", "agent-", script], capture_output=True, text=True)
orphans = fleet.sql(0, "agent-1", "SELECT user FROM orders WHERE user NOT IN (SELECT id FROM users)")[1][0]
verdict(not orphans and "lacks rows" in ran.stderr, f"the job exited {ran.returncode} ({ran.stderr.splitlines()[0]}), and the orphans in orders are {orphans}")
