# sibling_overwrites_backup: one restored fleet could overwrite another's backup

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** Production and staging were started on two backups of one fleet. Staging ran `roost backup` into production's backup. It exited 0, and replaced and deleted databases there.

**Cause.** A backup's secret and lineage were both derived from the original's secret, so all of one fleet's backups shared them. And an equal secret passed for proof of ownership even where the target's `settings` named another fleet.

**Fix.** [Generations](../generations.md). No run writes to a backup that an earlier release made, and every other backup names its fleet's place. The script now holds.

## Before generations

**Fix.** The first node on a backup draws a new lineage at random. What the target's `settings` name decides, and its secret counts only if it has none. Drawing the lineage when a backup is made was rejected, since the backups that exist would have kept the fault.

**Test.** `fleets_that_are_restored_from_one_original_cannot_write_each_others_backups`.

**Cost.** A restored fleet that loses its `settings` with no node running needs a new backup. So does one whose backup was begun before its first node started.

**Copies.** Two fleets that an earlier release restored, or that another tool copied, still had one lineage. A copy has every byte of its original, so nothing stored can tell them apart. A backup now records its fleet's place in `backup/source`, and refuses a run from any other.
Another address passes for the same store if it gives `fleet` the same date, so a proxy or a second host name needs nothing. The test is `a_copy_of_a_fleet_cannot_write_its_backup_and_another_address_of_its_store_can`.
It costs a run two reads. A fleet that has moved needs a new backup, or that object deleted.
Recording the terms that a run has seen was rejected: a copy that is made after the last run has them all.

**What is left.** A backup that has no `backup/source`, because only earlier releases have written it, goes to the first related fleet that runs there. Each of two copies is as good a successor of what it holds as the other.

**The test of what is left.** `tests/repro/sibling_overwrites_backup.py` is expected to fail: a staging copy replaces a row in a backup that `f8073616` wrote.
