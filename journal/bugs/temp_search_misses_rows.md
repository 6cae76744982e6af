# temp_search_misses_rows: a TEMP search table missed its transaction's rows once another stream had changed the schema

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the engine's fixes.

**How it showed.** A transaction wrote only to a TEMP FTS4 table. Another stream created a table. A `MATCH` then missed the first stream's own row, until its `COMMIT`. Stock SQLite 3.40 does the same.

**Cause.** Such a transaction has no snapshot of the database, so it sees the new schema and connects all its tables anew. The terms that the old connection kept in memory were not written out yet.

**Fix.** On a stream that has a TEMP search table, a transaction takes its snapshot before its first write. No other stream's schema can then reach it.

**Test.** `a_temp_search_table_keeps_its_transactions_rows_when_another_stream_changes_the_schema`, in the engine's `sqlite.rs`.

**Cost.** On such a stream, a write behind a plain `BEGIN` gets `SQLITE_BUSY_SNAPSHOT` if another stream has committed since, even while it waited. `BEGIN IMMEDIATE` avoids that.

**What failed.** Writing the terms out with a savepoint after each statement. The search was right, but after a `ROLLBACK` the table could seem corrupt.
