# search_half_write: a failed write to a full-text table left its deletions in the transaction

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [vec_half_row](vec_half_row.md).

**How it showed.** In a transaction, `INSERT INTO f (f) VALUES ('rebuild')` failed for a content table that lacked a column. After `COMMIT` the index was empty. A failed `REPLACE` or `UPDATE` of one
row of an FTS4 table deleted that row.

**Cause.** That of [vec_half_row](vec_half_row.md), which was mended for vector tables alone: SQLite keeps no statement journal for a write of one row.

**Fix.** With `whole-writes.patch`, every write to a virtual table has one.

**Test.** `a_failed_write_to_a_search_table_leaves_nothing_in_its_transaction` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix. About a thousand random transactions, in which
all tables were compared before and after each statement that failed, showed it in no ordinary table.

**Cost.** FTS writes its pending terms out at each statement of a transaction, as it always did under a trigger. In SQLite alone, 10,000 inserts of 30 words in one transaction took 0.63 s in place of 0.13 s
with FTS5, and 0.61 s in place of 0.18 s with FTS4. Into an R-tree they took 0.13 s in place of 0.10 s. One run each. An `INSERT` of many rows, and autocommit, cost what they did.

**What failed.** At first a module's own statements had the journal too. FTS4 runs one as a savepoint begins, so a later statement that failed took earlier rows out of the index. The random scripts found that
before it was merged, and `a_failed_statement_takes_no_earlier_write_out_of_a_search_index` pins it.
They then found that FTS4's statement sets `last_insert_rowid()` to 0, just before the client's statement reads it. Stock SQLite does that too, ahead of a `SAVEPOINT` or a write of many rows. The patch now keeps that and
`changes()` as they were: `what_a_search_table_writes_between_statements_shows_in_no_count`.

**Attacked.** About 1,300 random transactions on FTS3, FTS4, FTS5 and R-trees were held against an unpatched SQLite that left out the statements which failed. Nothing was found that stock SQLite does not do too.
But with failed allocations, 84 of 1,098 ended with a wrong index. A statement with a journal begins by having FTS write out the terms of the earlier ones. If memory ran out there,
only the statement was undone, and `COMMIT` kept rows that no search found. Stock SQLite does that for a write of many rows, and the fix had spread it to writes of one.
Now such a failure undoes the whole transaction, and the client gets `TRANSACTION_LOST`. `a_lack_of_memory_takes_no_earlier_write_out_of_a_search_index` failed before, and
some 8,000 more transactions with failed allocations or interrupts left no wrong index.
