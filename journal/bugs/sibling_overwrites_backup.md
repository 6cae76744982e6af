# sibling_overwrites_backup: one restored fleet could overwrite another's backup

**Status:** fixed in part. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** Production and staging were started on two backups of one fleet. Staging ran `roost backup` into production's backup. It exited 0, and replaced and deleted databases there.

**Cause.** A backup's secret and lineage were both derived from the original's secret, so all of one fleet's backups shared them. And an equal secret passed for proof of ownership even where the target's `settings` named another fleet.

**Fix.** The first node on a backup draws a new lineage at random. What the target's `settings` name decides, and its secret counts only if it has none. Drawing the lineage when a backup is made was rejected, since the backups that exist would have kept the fault.

**Test.** `fleets_that_are_restored_from_one_original_cannot_write_each_others_backups`.

**Cost.** A restored fleet that loses its `settings` with no node running needs a new backup. So does one whose backup was begun before its first node started.

**What is left.** Two fleets that an earlier release restored, or that another tool copied, still pass for each other. So do two restored fleets before a backup that has no `settings`.
