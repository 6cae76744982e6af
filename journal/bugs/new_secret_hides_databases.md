# new_secret_hides_databases: replacing an upgraded fleet's secret made every database look empty

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** The manual replaced the secret by copying in the `fleet` of an empty prefix. In a fleet that began before format 4, an acknowledged row then read as "no such table", and writes were taken.

**Cause.** From format 4 that object also names the layout of keys. A new prefix has the new layout, and an upgraded fleet keeps the old.

**Fix.** `Store::read_fleet` checks the object against the stored records, and the records decide. A node writes the right layout back, so that an earlier build reads it too.
A prefix with databases in both layouts is refused. The manual now uses `roost fleet replace-secret`, but that alone would not have helped anyone who follows the older manual, or replaces a lost `fleet`.

**Test.** `fleet_record.rs`, `the_manuals_way_to_replace_the_secret_keeps_data_quarantine_and_backups`, and `tests/repro/new_secret_hides_databases.py`.

**Cost.** Two listings at each start, beside the read of `fleet`. The sharded layout is searched only if those contradict the object.
So sharded databases go unnoticed if `fleet` names the old layout and an earlier build has already served under it.
