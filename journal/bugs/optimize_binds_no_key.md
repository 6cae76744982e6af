# optimize_binds_no_key: a request that optimized bound no key, although a late copy of it could commit

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** `PRAGMA optimize` found nothing to do, and cost no commit. After rows had been added, a copy under the same key wrote statistics, which change the order of rows.
So could the copy of a `SELECT` that had been skipped, or had named a table that was not there yet.

**Cause.** SQLite calls the statement a read unless it has two tables to look at. It says the same of `pragma_optimize`, and of FTS4's `optimize()`. And of a query that does not compile it can say nothing.

**Fix.** The authorizer notes all three, and the statement counts as a write. It is never cached, so the authorizer always sees it.
A query that is skipped or fails binds its key if its text has `optimize(` or `pragma_optimize`, and any other query is refused if the authorizer sees it optimize, as through a view or a search table's content.
The same test of the text makes both decisions, so nothing rests on its being right.

**Test.** `a_request_that_optimizes_binds_its_key` and `no_copy_of_a_failed_query_that_optimizes_commits`, in the engine's `copies.rs`. Each fails without its part of the fix.

**Cost.** Each such request of a writer takes the writer's turn and waits for the bucket. So does a failed or skipped query that has those words only in a string.
A query cannot optimize through a view, as it can in stock SQLite: its first copy would be byte for byte a failed read, which must cost no write. A write still can, and so can a trigger.

**What failed.** Refusing whatever optimizes unannounced while a statement runs also refused a cached `INSERT` that had since been given such a trigger
(`a_write_may_optimize_through_a_trigger_that_is_newer_than_its_compilation`).
