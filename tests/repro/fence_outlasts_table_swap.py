"""A timer that has been handed out is set again to the same values, while its table has another name. With `replaced`, an equal table takes that one's place.
The old fence still holds, so its worker deletes the timer that was just set. `--control` sets the timer in the table as it is."""
from fleet import *

COLUMNS = "(name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)"
SET = "REPLACE INTO {} VALUES ('remind', 1, 'Call Ada')".format
if "--control" in sys.argv:
    swap = [SET("roost_timers")]
elif "replaced" in sys.argv:
    swap = ["CREATE TABLE other" + COLUMNS, SET("other"), "DROP TABLE roost_timers", "ALTER TABLE other RENAME TO roost_timers"]
else:
    swap = ["ALTER TABLE roost_timers RENAME TO other", SET("other"), "ALTER TABLE other RENAME TO roost_timers"]

fleet = Fleet(nodes=1)
assert fleet.sql(0, "db", "CREATE TABLE roost_timers" + COLUMNS, SET("roost_timers")) == (200, [[], []])
[timer] = json.loads(fleet.http(0, "POST", "/due?wait=60s&ttl=1h", timeout=90)[1])["due"]
assert fleet.sql(0, "db", "BEGIN", *swap, "COMMIT") == (200, [[]] * (len(swap) + 2))
status, _ = fleet.sql(0, "db", "DELETE FROM roost_timers", headers={"Roost-Fence": timer["fence"]})
left = fleet.sql(0, "db", "SELECT name FROM roost_timers")
assert (status, left) in [(200, (200, [[]])), (409, (200, [[["remind"]]]))], (status, left)
verdict(status == 409, f"a deletion with the old fence got {status}")
