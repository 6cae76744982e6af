# false_corruption: integrity_check called a sound FTS5 table corrupt

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** A new stream got a connection on which one stream had searched before another wrote.

**Cause.** FTS5 keeps its list of segments in the connection. A search asks whether that is current, and the check did not.

**Fix.** With `shared-connection.patch` the check asks too.

**Test.** `a_full_text_index_is_checked_as_it_is_and_not_as_another_stream_saw_it` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** None.

**Attacked.** Streams wrote to, rolled back, configured and held snapshots of FTS3, FTS4, FTS5, R-tree and vector tables at random. All 1,775 searches and checks on pooled connections agreed with those of a twin that pooled none.
