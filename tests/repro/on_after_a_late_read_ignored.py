"""Since 851c5de8 an ON is discounted even if the stream read the pragma only AFTER its OFF, which a transaction had made SQLite ignore.
sql.md excepts only a read "before its OFF". The DROP succeeds and leaves orphans, where a file and the earlier builds cascade. --control leaves the read out."""
from fleet import *

fleet = Fleet(nodes=1)
assert fleet.sql(0, "a", "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(x REFERENCES p ON DELETE CASCADE)", "INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)") == (200, [[]] * 4)
read = ["PRAGMA foreign_keys"] * ("--control" not in sys.argv)
*_, dropped, [[left]] = fleet.sql(0, "a", "BEGIN", "PRAGMA foreign_keys = OFF", "COMMIT", *read, "PRAGMA foreign_keys = ON", "DROP TABLE p", "SELECT count(*) FROM c")[1]
verdict(dropped != [] or left == "0", f"after an ON, DROP TABLE answered {dropped} and left {left} orphans")
