# damaged_fleet_hides_backup: one bad bit in a backup's `fleet` made it look empty

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** `export --bucket` said that a sound database did not exist, and `list --bucket` printed nothing and exited 0.

**Cause.** Without `fleet`, the sharded layout was recognised only by terms' records, which a backup lacks. The old layout was then assumed.

**Fix.** One test, `Store::layout_of_records`, looks for both kinds of record in both layouts, for commands and for a starting node.
While `fleet` is damaged or missing, no command says that a database does not exist: it reports the damage. The next `roost backup` mends the object, since `settings` also says whose backup the prefix is.

**Test.** `a_backup_with_a_damaged_or_lost_record_gives_up_its_databases_and_denies_none`, and `tests/repro/damaged_fleet_hides_backup.py`.

**Cost.** One more round trip for each command that reads the bucket.
