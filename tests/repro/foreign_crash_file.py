"""A node whose data directory was last used in another fleet reports that fleet's crashes as its own, and a sound database is held.

The report is written by hand, so that no build with deliberate crashes is needed, under the name that a node of the old fleet
is seen to look for. That fleet must still act on it. Needs a C compiler.
"""
from crashes import *

fleet = Fleet()
start_watched(fleet, "repro/old")
assert fleet.sql(0, "other", "SELECT 1")[0] == 200
kill_with_report(fleet)

fleet.start(0, bucket="s3://repro/new")
status = fleet.sql(0, "db", "SELECT 1")[0]
assert status in (200, 403), status
if status == 200:
    fleet.kill(0)
    fleet.start(0, bucket="s3://repro/old")
    assert fleet.sql(0, "db", "SELECT 1")[0] == 403, "its own fleet did not act on the report"
verdict(status == 200, f"the first request to a new fleet, on a directory from an old one, got {status}")
