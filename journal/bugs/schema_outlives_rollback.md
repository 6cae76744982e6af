# schema_outlives_rollback: after a failed ALTER TABLE and a rollback, a DELETE emptied another table, and a search index was corrupted

**Status:** fixed. **Kind:** lost data. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** A random script wrote to an FTS5 table, sent an `ALTER TABLE` that failed, read the table and rolled back. Its next `INSERT`, on the same connection, corrupted the index, and the export was refused. No fault is needed.
The cause then suggested worse. A stream with a TEMP table made a table `a` in such a transaction, and rolled back. Another stream made a table `b`. The first stream's `DELETE FROM a` succeeded, and emptied `b`.

**Cause.** As in stock SQLite. An `ALTER TABLE` whose result cannot be parsed drops the connection's schema, and with it the note that a rollback must drop it too. What was parsed next had the transaction's own tables, under a
cookie that the next change of the schema reached again. And the full-text table that was connected anew had read the transaction's segments, and was told of no rollback.

**Fix.** With `uncommitted-schema.patch` the note is set whenever the schema is dropped in a transaction that has written.

**Test.** `a_search_index_forgets_what_was_rolled_back_after_a_failed_alter_table` and `a_table_that_was_rolled_back_after_a_failed_alter_table_is_not_taken_for_another` in the engine's `sqlite.rs`. Both failed before the fix.
Some 6,000 more random scripts, in which one statement in sixteen was such an `ALTER TABLE`, damaged nothing.

**Cost.** One more patch. Such a rollback parses the schema once more.

**What failed.** Nothing else was tried.

**Attacked.** By reading each place where SQLite drops a schema or undoes pages, and with [random scripts](../attacks-on-sql.md#the-parsed-schema). The fix holds for its case, but the same loss came by two other ways:
[schema_outlives_undone_statement](schema_outlives_undone_statement.md).
