# optimize_binds_no_key: a request that optimized bound no key, although a late copy of it could commit

**Status:** fixed for a statement that runs; open for a query that fails or is skipped. **Kind:** wrong answer.

**How it showed.** `PRAGMA optimize` found nothing to do, and cost no commit. After rows had been added, a copy under the same key wrote statistics, which change the order of rows.

**Cause.** SQLite calls the statement a read unless it has two tables to look at. It says the same of `pragma_optimize`, and of FTS4's `optimize()`.

**Fix.** The authorizer notes all three, through a view too, and the statement counts as a write. It is never cached, so the authorizer always sees it.

**Test.** `a_request_that_optimizes_binds_its_key` in the engine's `copies.rs` fails without the fix.

**Cost.** Each such request of a writer takes the writer's turn and waits for the bucket.

**What failed.** A `SELECT` that is skipped, or names a table that is not there yet, still counts as a read: a view can hide `optimize()` in any, and reads must cost no write. Its late copy changes none of the client's tables.

**Attacked.** That remainder is shown by `no_copy_of_a_failed_query_that_optimizes_commits`, which is expected to fail. Its first request is byte for byte an ordinary read of a table that is not there yet.
So it can bind its key only if every failed read costs a write, or if no view may call `optimize()`, as it may in stock SQLite. The rest was only read.
