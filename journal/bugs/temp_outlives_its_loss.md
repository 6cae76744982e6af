# temp_outlives_its_loss: a DELETE that was meant for a lost TEMP table emptied the permanent one, in two more ways

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [temp_lost_silently](temp_lost_silently.md).

**How it showed.** A stream made a TEMP table in a transaction, which then passed its size limit. If the COMMIT was in the same pipeline as that failure, the DELETE behind it ran on the permanent table.
And after a failover, a `describe` of a `CREATE TEMP TABLE`, sent with the ROLLBACK, kept the stream from ever hearing that its TEMP tables were gone.

**Cause.** The loss was inferred from the next request's finding no connection. In the first case the connection was kept. In the second the new one was, since compiling that statement made it look as if it had TEMP objects.

**Fix.** Losing a transaction notes the loss of the TEMP objects at once. A run in which they were lost at any time keeps no connection for them (`Trace::disowns_temp`).

**Test.** `nothing_runs_behind_a_commit_whose_temp_table_went_with_its_transaction` and `describing_a_temp_table_does_not_hide_the_loss_of_others` in the engine's `losses.rs`. Both failed before.
One case of `a_rollback_leaves_no_snapshot_behind` relied on the kept connection, and now first expects `STREAM_EXPIRED`.

**Cost.** TEMP objects from before a lost transaction used to outlast it if it was ended in the same pipeline. Now they never do, which is what docs/api.md says.

**Attacked.** All 4,802 stories of four steps, out of BEGIN, COMMIT, ROLLBACK, a write that is too large, making and describing a TEMP table, and a change of owner. None reached the hidden table
before its client was told (`no_story_reaches_a_hidden_table_before_its_client_is_told`).
