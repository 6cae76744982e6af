# optimize_binds_no_key: a request that optimized bound no key, although a late copy of it could commit

**Status:** fixed; open for a query that optimizes through a view outside an interactive transaction, which is refused. **Kind:** wrong answer. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** `PRAGMA optimize` found nothing to do, and cost no commit. After rows had been added, a copy under the same key wrote statistics, which change the order of rows.
So could the copy of a `SELECT` that had been skipped, or had named a table that was not there yet.

**Cause.** SQLite calls the statement a read unless it has two tables to look at. It says the same of `pragma_optimize`, and of FTS4's `optimize()`. And its authorizer says nothing of a query that does not compile.

**Fix.** With `named-optimizers.patch` the parser tells the authorizer if a statement's own text names either of those. It does so before any name is looked up, so every copy gets the same answer.
Such a statement counts as a write, whether it runs, fails or is skipped, and may use views and `WITH` like any other. So does the pragma. None is cached.
Any other query may optimize only on a connection that its stream has kept from an earlier request, since just one copy can get that. Elsewhere it is refused when the authorizer sees it optimize, as through a view or a search table's content.

**Test.** In the engine's `copies.rs`: `a_request_that_optimizes_binds_its_key`, `no_copy_of_a_failed_query_that_optimizes_commits` and `a_step_of_a_transaction_optimizes_through_a_view_and_no_copy_of_it_does`.
Each failed before the patch. `a_query_can_optimize_through_a_view` is expected to fail.

**Cost.** One more patch. Each such request of a writer waits for the bucket. So does a query that names one where it is never called. A write is not refused for optimizing, nor is a trigger.

**What failed.** Refusing whatever optimizes unannounced while a statement runs also refused a cached `INSERT` that had since been given such a trigger
(`a_write_may_optimize_through_a_trigger_that_is_newer_than_its_compilation`).
And at first a search of the text stood in for the parser. A query with `optimize(` in a string then read a view, succeeded and bound no key. The view was made to optimize, and a late copy merged the index
(`no_copy_of_a_read_optimizes_through_a_view_that_has_changed_since`). Refusing every view mended that, but SQLite reports a `WITH` in the same way, so that was refused too.

**Why the rest cannot be fixed.** Take `SELECT * FROM v` under a client's key K, on a new stream, and two histories. In the first, it is sent while there is no `v`. It fails for good and, being a read, writes nothing. Its owner dies.
Through the next owner, `v` is made to optimize, and then a late copy arrives. The second history is the same, but that nothing was sent before: what arrives is the first copy.
The new owner has the same bucket and the same bytes in both, and no wait tells them apart. It must commit in the second to do as SQLite does, and must not in the first. To answer "Index optimized" and commit nothing would lose an acknowledged write.
So one of three must go: that reads cost no write, that no copy of a failed request applies, or this SQL. A clear error for the SQL harms least.

The argument needs a client's key. A request with none has only the copies that one node makes, so that node could send it again, marked as a write, once an owner had refused it.
That was not built: it needs a new answer and a new field between nodes, and the same SQL would then work or not by whether its client sends keys, as ours do.

A second reader checked the argument as a sceptic, and ran nothing. It stands, and it covers the test, whose view is new. Binding the keys of failed reads alone would not do: a read of a table that succeeded can come again after a view has taken that name.
It proves less than its heading, though. Keys are kept for ten minutes, so a view that has optimized for longer than that could be allowed, since every earlier copy that still counts would have met it.
That needs the age of the schema to be stored, and a skipped query to be compiled. And the same SQL would then be refused for ten minutes after each migration, which is worse for its user than a refusal every time.

**Attacked.** Only the version that searched the text. On a real node, a view that optimizes did not disturb `table_list`, `table_info`, the integrity check, `VACUUM` or `ANALYZE`, and a cached query of a view that had changed was refused.

An older fault showed too. FTS4's `optimize()` cannot run inside a write, and SQLite says `SQLITE_BUSY`, which a node took for contention: it answered 429 for ever.
With `optimize-in-write.patch` the statement fails with `SQLITE_LOCKED` (`a_write_that_optimizes_a_search_table_fails_for_good`).
