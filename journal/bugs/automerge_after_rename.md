# automerge_after_rename: a COMMIT failed after a search table was written to and renamed

**Status:** fixed. **Kind:** wrong answer. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** A transaction wrote 5,000 rows to an FTS3 table with `automerge`, and renamed it. Its `COMMIT` failed with "SQL logic error", and it was rolled back.

**Cause.** As in stock SQLite. The table as it was connected before the rename stays in the transaction, and at the commit looked for segments to merge under its old name.

**Fix.** With `fts3-automerge.patch` only the table that is connected now merges, or looks the setting up.

**Test.** `a_search_table_that_merges_as_it_commits_can_be_renamed_after_a_write` in the engine's `sqlite.rs`, which failed before the fix.

**Cost.** One more patch. A transaction that parses the schema again after its writes leaves their merging to a later one.

**What failed.** Nothing else was tried.

**Attacked.** One of 8,000 [random scripts through the engine](../attacks-on-sql.md#the-parsed-schema) lost its `COMMIT` in the same way with no `automerge` set. An FTS4 table was optimized, the schema was parsed again, and the table was
renamed or dropped: what was connected before looked for the setting under the old name. The patch now covers that, and `a_search_table_can_be_renamed_or_dropped_after_it_was_optimized_and_connected_again` failed without it.
