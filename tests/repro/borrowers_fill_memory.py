"""A node that inherits more recent commits than its memory holds refuses some first reads with 429.

A claim with much history borrows its commits, and holds them until its first checkpoint. A wake that finds no room does not wait for that.
It takes a minute and 3 GB of disk.
"""
import time

from fleet import Fleet, each, rows, verdict

NAMES = [f"db{k}" for k in range(24)]
FILL = ("CREATE TABLE kept AS " + rows(20, 1_000_000), "CREATE TABLE dropped AS " + rows(25, 1_000_000))
fleet = Fleet("--latency", "cloud")


def everywhere(*statements):
    return list(each(lambda name: fleet.sql(0, name, *statements)[0], NAMES, 4))


fleet.start(0, "--memory-mb", 16384)
assert set(everywhere(*FILL)) == {200}
time.sleep(8)
assert set(everywhere("DROP TABLE dropped")) == {200}
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
fleet.start(0, "--memory-mb", 512)
refused = [status for status in everywhere("SELECT 1") if status != 200]
verdict(not refused, f"of {len(NAMES)} first reads after the restart, {len(refused)} got {set(refused)}")
