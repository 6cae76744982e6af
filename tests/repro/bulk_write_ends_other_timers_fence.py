"""A worker holds a timer for an hour. A commit writes over 4,096 other timers, and not this one. The worker's fence ends,
and the timer goes to a second worker at once. With --control the commit writes 4,000."""
import json, sys
from fleet import Fleet, verdict

CONTROL = "--control" in sys.argv


def due(wait):
    return json.loads(fleet.http(0, "POST", f"/due?wait={wait}&ttl=1h", timeout=90)[1])["due"]


fleet, count = Fleet(nodes=1), 4000 if CONTROL else 5000
assert fleet.sql(0, "a", "CREATE TABLE roost_timers(name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)",
                 f"WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM c WHERE i<{count}) "
                 "INSERT INTO roost_timers SELECT 't'||i, iif(i = 2000, 1, 9e12), NULL FROM c") == (200, [[], []])
[mine] = due("60s")
assert fleet.sql(0, "a", "UPDATE roost_timers SET due_ms = due_ms + 1000 WHERE name <> 't2000'") == (200, [[]])
rivals = due("5s")
status = fleet.sql(0, "a", "DELETE FROM roost_timers WHERE name = 't2000'", headers={"Roost-Fence": mine["fence"]})[0]
verdict(not rivals and status == 200, f"a second worker was given {[it['name'] for it in rivals]}, and the first's commit got {status}")
