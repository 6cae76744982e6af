# fts5_counters: a full-text table told how often other streams had searched it

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [pragmas_tell](pragmas_tell.md).

**How it showed.** `SELECT f FROM f`, and the special queries `*id` and `*reads`, gave numbers that grew with every stream's searches.

**Cause.** FTS5 counts its cursors and its reads in the connection, and streams take turns on connections.

**Fix.** With `fts5-counters.patch` the cursors are numbered afresh for each statement. `*reads`, which SQLite has for its own tests, is an unknown query.

**Test.** `a_full_text_table_does_not_count_the_searches_of_other_streams` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** One look into a small hash table for each statement. It was not measured.

**Attacked.** Its test was seen to fail without the patch. What else a full-text table keeps in its connection was tried: `rank`, `secure-delete` and `automerge` that were set and rolled back leave nothing. The mark of `fts5_locale()` did: see [fts5_locale](fts5_locale.md).
