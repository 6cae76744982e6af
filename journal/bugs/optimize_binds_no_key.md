# optimize_binds_no_key: a request that optimized bound no key, although a late copy of it could commit

**Status:** fixed; open for a query that optimizes and uses a view, which is now refused. **Kind:** wrong answer.

**How it showed.** `PRAGMA optimize` found nothing to do, and cost no commit. After rows had been added, a copy under the same key wrote statistics, which change the order of rows.
So could the copy of a `SELECT` that had been skipped, or had named a table that was not there yet.

**Cause.** SQLite calls the statement a read unless it has two tables to look at. It says the same of `pragma_optimize`, and of FTS4's `optimize()`. And of a query that does not compile it can say nothing.

**Fix.** The authorizer notes all three, and the statement counts as a write. It is never cached, so the authorizer always sees it.
A query that is skipped or fails binds its key if its text has `optimize(` or `pragma_optimize`, and any other query is refused if the authorizer sees it optimize, as through a view or a search table's content.
The same test of the text makes both decisions, so nothing rests on its being right.

**Test.** `a_request_that_optimizes_binds_its_key` and `no_copy_of_a_failed_query_that_optimizes_commits`, in the engine's `copies.rs`. Each fails without its part of the fix.

**Cost.** Each such request of a writer takes the writer's turn and waits for the bucket. So does a failed or skipped query that has those words only in a string.
A query cannot optimize through a view, as it can in stock SQLite: its first copy would be byte for byte a failed read, which must cost no write. A write is not refused for it, nor is a trigger.

**What failed.** Refusing whatever optimizes unannounced while a statement runs also refused a cached `INSERT` that had since been given such a trigger
(`a_write_may_optimize_through_a_trigger_that_is_newer_than_its_compilation`).

**Attacked.** Something did rest on the text. A query with `optimize(` in a string read a view, succeeded and bound no key. The view was then made to optimize, and a late copy merged the index.
A query that optimizes is now refused if the authorizer sees it use a view, whatever its text (`no_copy_of_a_read_optimizes_through_a_view_that_has_changed_since`). SQLite reports a `WITH` in the same way, so that is refused too.
The text still decides whether a failed query costs a write. That departs from the rule that SQLite says what SQL does, in the one place where SQLite can say nothing. A wrong guess costs its sender a write or a clear error.
The refusal is a difference from stock SQLite, which `api.md` states: `a_query_can_optimize_through_a_view` is expected to fail. On a real node, such a view did not disturb `table_list`, `table_info`, the integrity check, `VACUUM` or `ANALYZE`, and a cached query of a view that had changed was refused.

An older fault showed too. FTS4's `optimize()` cannot run inside a write, and SQLite says `SQLITE_BUSY`, which a node took for contention: it answered 429 for ever.
With `optimize-in-write.patch` the statement fails with `SQLITE_LOCKED` (`a_write_that_optimizes_a_search_table_fails_for_good`).
