# fts4_automerge: a full-text table merged its segments by a setting that another stream had rolled back

**Status:** fixed. **Kind:** wrong answer. **Found by** a run of random SQL; it is not recorded whose.

**How it showed.** In 1,150 runs, one stream sent random statements from the hostile grammar, and SQLite ran the same on one connection. Other streams meanwhile read, or wrote and rolled back.
Once, the table's `_segdir` differed. Searches did not. The other differences that were looked at came from random row ids, the limit on a pattern of `LIKE`,
and an FTS4 table that takes its columns from another whenever it is connected.

**Cause.** FTS4 keeps `automerge` in the connection, and reads it only once.

**Fix.** With `shared-connection.patch` it reads it again in each transaction that writes.

**Test.** `a_full_text_table_does_not_merge_by_a_setting_that_another_stream_rolled_back` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** One more row is read in such a transaction. It was not measured.
