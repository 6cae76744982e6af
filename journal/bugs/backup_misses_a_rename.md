# backup_misses_a_rename: a database that was renamed during a backup was in it under neither name

**Status:** fixed from format 5 on. **Kind:** lost data. **Found by** an independent tester, by reading.

**How it showed.** A was forked to B and then deleted, after a run had listed the names and before it read A. The run exited 0, deleted its earlier copy of A, and had no B.

**Cause.** One pass sees each name at another moment. It can see an effect, the deletion, without its cause, the fork.

**Fix.** [Generations](../generations.md). Each fork leaves a note under its parent's name, and a run follows the notes of every name that it finds replaced. If it is outrun for 100 rounds, it exits 7 and prunes nothing. `contents_that_are_renamed_ahead_of_each_of_a_runs_looks_are_in_its_generation` holds, and `roost-sim run --backups` checks the rule. In a fleet of format 4 older nodes leave no notes, so the bound below still applies there, and the run says when it has reached it.

## Before generations

**Fix.** `backup/passes.rs`. A pass that finds any change is followed by another, which lists the records again and copies those that were replaced. A replacement destroys the target's copy only after that, so a run that is killed loses nothing either.
That also covers a new name that was in use before, or an old name that is used again. For both at once, see [killed_backup_loses_rotation](killed_backup_loses_rotation.md).

**Test.** `contents_that_move_to_a_name_which_a_run_has_passed_are_in_the_backup_at_every_moment`, and the script of this name.

**Cost.** Up to three more listings of the original's records, one or two reads in each for a record that changed during the run, and 8 bytes of memory for each database. Google's listings have no versions, so there each of those passes reads every record.
A database that has been replaced since the last run is read twice. A run that finds no change costs what it did.

**What is left.** Contents that move ahead of all four passes are missed until the next run. So are those that move onto a name in use during the third, if their old name is filled again.
No bound can be exact. A deleted name's record does not say where its contents went, so to a reader a chain of renames looks just like unrelated databases that are made and deleted, which some fleets do all the time. It must either end in both cases or in neither.
`contents_that_are_renamed_ahead_of_every_pass_are_in_the_backup` is expected to fail.

**Rejected.** Repeating the whole pass would copy every active database again. Keeping each deleted database for one more run would keep a stale copy, and nothing in a first run.
