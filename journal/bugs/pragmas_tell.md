# pragmas_tell: another stream's read changed what module_list showed and what optimize committed

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** After one stream's SELECT, another's `PRAGMA optimize` analysed a table that it otherwise skipped, and `module_list` had more names.

**Cause.** These pragmas, and `database_list`, answer from what their connection has been asked, and streams take turns on connections.

**Fix.** With `shared-connection.patch` they do not look at that. `optimize` considers every table that has statistics, as if the stream had queried them all.
`module_list` is sorted and leaves out the modules that register themselves at first use. `database_list` names `temp` only while it holds something.

**Test.** `no_pragma_tells_what_another_stream_has_read` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix. The test of which connections
are used again had `module_list` for its probe, and now looks at the pool's charge in the ledger.

**Cost.** `optimize` may analyse a table that has grown or shrunk tenfold although this stream never queried it.

**What failed.** Running them on a new connection was rejected before it was written: a transaction that began on a pooled connection cannot move.

**Attacked.** Two more traces of other streams were found and mended: [stale_statistics](stale_statistics.md) and [fts5_counters](fts5_counters.md).
`PRAGMA temp.page_count` was suspected too, but no pragma's answer changed after any of ten ways of touching the TEMP database: a connection that has opened it is never used again.
`nothing_tells_that_another_stream_has_opened_the_temp_database` pins that, and fails if such a connection is pooled.
The new probe for reuse is as strict as the old, since the pool can be empty after a tainting statement only if that took its connection.

A tester of SQL found one more. A skipped `DELETE` connected an FTS4 table while the sandbox refused everything, its question about the page size included, and other streams then wrote blocks of 1 KB.
A pragma that is refused so now taints the connection (`a_skipped_statement_leaves_no_search_table_with_a_wrong_page_size`, which failed before).

The judgement on reuse was checked by reading: the pool takes no connection whose cache is larger than an empty one, and an open TEMP database has a cache of its own.
