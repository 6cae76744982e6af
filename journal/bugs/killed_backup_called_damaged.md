# killed_backup_called_damaged: `verify` found damage in a backup whose last run had been killed

**Status:** fixed. **Kind:** false report of damage (D117, D57). **Found by** the check of the promises.

**How it showed.** In [seed 105](../checking-backups-waits-and-history.md#runs) at `d5c6f027`, `verify` on the backup ended with 7: four new databases had no creation marker. No data was missing.

**Cause.** A run wrote a record that said that its marker was there, and only then the marker. The other order is no better, since a marker alone means a lost record.

**Fix.** The record says so only if the marker was there first. An empty database is in doubt until then, so its record is written again after the marker.

**Test.** `a_later_run_that_is_killed_between_a_record_and_its_marker_leaves_no_damage` in the simulator's `backups.rs`. The check of the promises was not run again.

**Cost.** The marker's read no longer overlaps the copy. In a restored fleet, a database that was copied only once is woken by its first read, where a glance would have done.

**Attacked.** Not yet.
