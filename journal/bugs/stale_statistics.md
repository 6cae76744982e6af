# stale_statistics: the plan of a query depended on which pooled connection it got

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [pragmas_tell](pragmas_tell.md).

**How it showed.** After ANALYZE, a query with LIMIT and no ORDER BY still gave the row of the older plan, if a connection from before was in the pool. SQL promises
no order there, but whether that connection exists depends on other streams' reads, and P6 says that those change no answer.

**Cause.** SQLite reads its statistics with the schema, and ANALYZE does not move the schema's cookie, which was all that the pool looked at.

**Fix.** A database remembers the latest transaction that wrote to its statistics, and pools no connection that was opened before it. Deleting from them now
taints a connection too, as inserting and updating did. A stream that holds its connection keeps what it has read, as in stock SQLite.

**Test.** `every_stream_plans_by_the_latest_statistics` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** ANALYZE empties the database's pool. So does each later commit of that stream, if it keeps its connection for TEMP objects.

**Attacked.** Its test was seen to fail without the check. `PRAGMA optimize`, and changes to `SQLITE_STAT1` in capitals, each reached another stream's next plan. Stock SQLite takes up changes made by hand only at `ANALYZE sqlite_schema`, and here the next request does. Nothing else was found.
