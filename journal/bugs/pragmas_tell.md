# pragmas_tell: another stream's read changed what module_list showed and what optimize committed

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** After one stream's SELECT, another's `PRAGMA optimize` analysed a table that it otherwise skipped, and `module_list` had more names.

**Cause.** These pragmas, and `database_list`, answer from what their connection has been asked, and streams take turns on connections.

**Fix.** With `shared-connection.patch` they do not look at that. `optimize` considers every table that has statistics, as if the stream had queried them all.
`module_list` is sorted and leaves out the modules that register themselves at first use. `database_list` names `temp` only while it holds something.

One thing remains, from reading and not shown by a run. ANALYZE does not change the schema's cookie, so a pooled connection keeps the statistics that it loaded, as a
long-lived one of stock SQLite does. A new stream may then get an older plan, or an `optimize` that analyses a table once more. Its rows are the same.

**Test.** `no_pragma_tells_what_another_stream_has_read` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix. The test of which connections
are used again had `module_list` for its probe, and now looks at the pool's charge in the ledger.

**Cost.** `optimize` may analyse a table that has grown or shrunk tenfold although this stream never queried it.

**What failed.** Running them on a new connection was rejected before it was written: a transaction that began on a pooled connection cannot move.
