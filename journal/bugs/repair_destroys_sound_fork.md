# repair_destroys_sound_fork: repairing a fork's source deleted the layers that the fork shared

**Status:** fixed in format 5. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A source lost its record and its creation marker, and was imported or deleted. Or it lost only its record, which was copied back from a backup, and was deleted later. A second after that, its sound fork was `DAMAGED` for good.

**Cause.** Only the record lists a database's forks, and only the marker says that there may be some. A marker that was lost counted as saying no. And a backup's record, which lists none, passed for the original's.

**Fix.** What takes the place of a lost marker says that the database has lent. A record that no node has claimed, and whose epoch leads the fleet's as a backup's does, counts as one that has lost its forks, unless the marker says that there were none.
A backup's marker is empty, like that of a database which has never lent. So a [lender's marker](../lenders-marker.md), which no backup has, overrules it.

**Test.** `no_repair_of_a_parent_that_has_forgotten_its_fork_takes_that_forks_layers`, `a_parent_whose_marker_is_copied_from_a_backup_still_keeps_its_forks_layers`.

**Cost.** The objects of such a database [stay for good](deleted_data_lingers.md). If it has lost both its record and its marker, that is so even if it was never forked.

**Limits.** Those of [expired_source_destroys_fork](expired_source_destroys_fork.md): a source that lent under an earlier release may not have its lender's marker yet. In format 4 its repair then deletes the fork's layers, if it has lost its record and has a backup's creation marker.
`in_format_4_so_does_that_of_one_with_no_lenders_marker` is expected to fail. The test before it differs only in that marker, and passes.

## In format 5

A name's entry in [the catalogue](../catalogue.md) says whether it has had pins, and overrules a backup's marker as the lender's marker does. `roost upgrade` reads every record, so no lender waits for a wake or the scrubber.
`an_upgrade_protects_the_forks_of_a_lender_that_has_no_lenders_marker` plays it.
