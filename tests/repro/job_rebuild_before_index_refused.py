"""A Drizzle migration rebuilds two tables. A child refers to the second by a unique column, whose index Drizzle makes after the RENAME.
The job's new orphan count runs before that index exists, and fails with "foreign key mismatch". With --control the child refers to the primary key."""
from fleet import *
fleet, to, key = Fleet(nodes=1), *(("id", "1") if "--control" in sys.argv else ("email", "'a@b'"))
fleet.sql(0, "a-1", "CREATE TABLE notes(id integer PRIMARY KEY)", "CREATE TABLE users(id integer PRIMARY KEY, email text)", "CREATE UNIQUE INDEX users_email_unique ON users(email)",
          f"CREATE TABLE posts(author REFERENCES users({to}))", "INSERT INTO users VALUES (1, 'a@b')", f"INSERT INTO posts VALUES ({key})")
SCRIPT = """PRAGMA foreign_keys=OFF;
CREATE TABLE `__new_notes` (id integer PRIMARY KEY NOT NULL); INSERT INTO `__new_notes` SELECT * FROM `notes`; DROP TABLE `notes`; ALTER TABLE `__new_notes` RENAME TO `notes`;
PRAGMA foreign_keys=ON;
CREATE TABLE `__new_users` (id integer PRIMARY KEY, email text NOT NULL); INSERT INTO `__new_users` SELECT * FROM `users`; DROP TABLE `users`; ALTER TABLE `__new_users` RENAME TO `users`;
CREATE UNIQUE INDEX `users_email_unique` ON `users` (`email`);"""
ran = subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--prefix", "a-", SCRIPT], capture_output=True, text=True)
state = fleet.sql(0, "a-1", "SELECT count(*) FROM posts", "PRAGMA foreign_key_check")[1]
verdict(ran.returncode == 0 and state == [[["1"]], []], f"the job exited {ran.returncode}, children and orphans {state}: {ran.stderr.strip()[:200]!r}")
