# long_list_erases_index: acknowledged INSERTs destroyed an FTS4 index once one term's list passed 16 MiB

**Status:** fixed in part. **Kind:** lost data, wrong answer. **Found by** a tester of SQL.

**How it showed.** Seventeen rows of 2.2 MB, nearly all one word, went into an FTS3 or FTS4 table. A search then found one of them, or called the database malformed, and its export could not be imported. No fault is needed.

**Cause.** Those modules keep all of a term's occurrences in a segment as one value, and Roost allows a value 16 MiB where stock SQLite allows 1 GB. A bind that is too large leaves its parameter NULL, and they do not look at its result.
So a merge wrote a NULL, and deleted the segments that it had read.

**Fix.** With `oversized-binds.patch` a statement fails with `SQLITE_TOOBIG` if it uses a parameter that could not be bound for its size, in whatever module. The write is then undone, as for a row that is too large.

**Test.** `a_list_that_is_too_long_to_store_takes_no_row_out_of_a_search_index` in the engine's `sqlite.rs`, which failed before the fix. It has each command that merges, in and out of a transaction.

**Cost.** One more patch. Such a table can still be read, but refuses each write that needs that merge. That takes about 16 million occurrences of one term or indexed prefix.
A merge that passes the limit on a transaction's pages is refused likewise, and by reading so is one that passes a statement's time.
The way out is to [copy the rows to FTS5](../../docs/sql.md): `a_search_table_that_cannot_be_merged_can_be_moved_to_fts5`. That also worked on a real node, with sixteen rows of 4.8 MB.
An index that was damaged before the fix stays so, and `integrity_check` shows it.

**What failed.** Lifting the limit for the module's own writes was rejected by reading: `VACUUM` could not copy such a row, and a root that large could not be read.
Moving a full level of over 8 MiB up unmerged let such a table take writes, but [corrupted the index and ended the node](moved_level_erases_index.md), and was undone. Its tests had never flushed in the middle of a statement.

**The second fix** ends the first one's cost. It is that same move (`fts3-large-levels.patch`), written as `UPDATE OR FAIL`. That opens no statement journal, and so flushes nothing. SQLite's own promotion of segments, which runs in the same place, is written so too.
No full merge that a write sets off now reads over 8 MiB. `a_search_table_takes_a_small_row_however_large_its_index_is` passes, all three forms of `moved_level_erases_index.py` hold,
and `differential_search.rs` compares searches with scans through flushes within statements, savepoints and incremental merges.

A search of a large index reads more segments. An `optimize`, `merge` or `rebuild` that passes a limit is refused like any statement that does. By reading, so is a write that sets off eight large merges at once, or an `automerge` that meets too long a list.

**The test of what is left.** `a_search_table_takes_writes_whose_automerge_meets_too_long_a_list`, in the engine's `sqlite.rs`, is expected to fail.
