# snapshot_outlives_rollback: after a failed write to an R-tree, a stream's next read missed others' commits

**Status:** fixed. **Kind:** wrong answer. **Found by** the differential test of streams.

**How it showed.** Seed 2170 of `differential_streams.rs` got `SQLITE_BUSY_SNAPSHOT` in a new transaction. A stream with a TEMP table, whose INSERT into an R-tree had failed, answered its next query without a row that had been acknowledged since.

**Cause.** An R-tree keeps a blob open while it is written. When a statement fails and rolls everything back, SQLite keeps the read for that blob's sake, and closes the blob only afterwards. The connection is in autocommit, and holds its snapshot until the next read has ended.

**Fix.** After each statement, a connection that is in autocommit and has a snapshot runs a read of our own (`Runner::end_stray_read`). Should that not end it, the request fails and the connection is closed.

**Test.** `a_rollback_leaves_no_snapshot_behind` in the engine's `losses.rs`, seen to fail without the fix.

**Cost.** None.

**Attacked.** Its test fails with the fix undone. The way through a lost transaction is now closed twice, since [that stream keeps no connection](temp_outlives_its_loss.md).
