# old_schema: a stream that kept its connection was described and refused by a schema that had been changed

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** After another stream's ADD COLUMN, a stream that had only begun a transaction, or had a TEMP table, got the old columns, and a valid INSERT failed.

**Cause.** SQLite checks its schema when a statement runs or names something unknown. Only the pool made up for that.

**Fix.** Before each statement on a kept connection that has no snapshot, `refresh_schema` compares schema cookies. If they differ it compiles a query with an unknown name, which makes SQLite check and parse again, and leaves no read open. It is done for each statement since a request may begin with the COMMIT of an old snapshot. Dropping all schemas by force would also have cleared SQLite's note that an open transaction has changed the TEMP schema.

**Test.** `a_kept_connection_answers_by_the_latest_schema_until_it_has_a_snapshot` in the engine's `losses.rs`, seen to fail without the fix.

**Cost.** One short lock for each statement on a kept connection.

**Attacked.** The differential test of streams, run on 2,500 seeds, found only [snapshot_outlives_rollback](snapshot_outlives_rollback.md).
