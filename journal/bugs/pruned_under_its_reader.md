# pruned_under_its_reader: a generation that is pruned while it is read is called damaged

**Status:** fixed. **Kind:** wrong answer (D64), and a restore that cannot finish (N81). **Found by** an independent tester of `ab015441`.

**How it shows.** A backup's run prunes a generation that another command is reading. With `--keep 1` that is the latest, and otherwise the oldest, as when one looks for a deleted database.

- `verify` and `export` exit with 7, and say that a record, a layer or the manifest is missing. Their advice is that for a live fleet's damage. The backup is sound.
- `backup restore` stops with "has no generation N", and says so whenever it is run again. Another generation is refused there, so the prefix must be emptied.
- If that prefix is the backup's own, it can no longer take a node, a restore or a run. A run that was already under way is enough, although its timer has been stopped. The later generation can still be restored into another prefix.

**Cause,** from outside. Nothing holds a generation for its readers, and `verify` and `export` do not ask whether it is still kept before they report a missing object.

**Fix.** Pruning removes a generation's manifest first. So a reader that misses an object looks for the manifest, and if that is gone too and the latest no longer keeps it, says that the generation was pruned, with exit code 1.
A run now swaps the backup's `fleet` before it prunes. A restore in the backup's own prefix swaps that too, so either the run prunes nothing, or the restore chooses its generation afterwards. A restore that is resumed needs only its own manifest.

**Test.** `tests/repro/pruned_under_its_reader.py`, also with `export` and with `restore`. In the simulator: `a_generation_that_is_pruned_under_its_readers_is_not_called_damaged` and `no_run_prunes_the_generation_that_is_being_restored_in_the_backups_own_prefix`.

**Cost.** A read and a write for each run.

**Limits.** A reader holds nothing, since it may have no right to write to the backup. So a restore into another prefix can still lose its generation, and then says to begin again in an empty one.
