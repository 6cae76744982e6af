# module_overlooks_failure: a DELETE that was short of memory succeeded, and corrupted a search index

**Status:** fixed. **Kind:** wrong answer. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** In a [random script](../attacks-on-sql.md#faults-through-the-engine) one allocation failed in an `UPDATE` of an FTS5 table. It was acknowledged, the index kept the old terms, and the export was refused.
A request's own limit on memory does the same to a `DELETE` of a long text in a UTF-16 database: searches go on finding the row. In another script FTS4's `integrity-check` was stopped for its time, and passed a wrong index.

**Cause.** As in stock SQLite, a module does not look at every result. FTS5 took a value that it could not convert for an empty one, and FTS4 a query that was stopped for one that had ended.
SQLite itself remembers a failed allocation only if it was made for the connection. And a stop is not heeded at a statement's last instruction.

**Fix.** With `overlooked-failures.patch` a guarded call counts the allocations that fail. A module's method that searches, reads, writes, checks, syncs or handles a savepoint fails if one did, or if its statement was stopped, while it ran.
It is then undone as if the module had said so.

**Test.** `a_delete_that_has_no_memory_to_convert_a_text_leaves_none_of_it_in_a_search_index` and `a_check_of_a_search_index_that_is_stopped_does_not_pass` in the engine's `sqlite.rs`. The first failed before the fix, and the second's statement succeeded.

**Cost.** One more patch, and two comparisons for each call of a method. A method also fails for an allocation that it could have done without, which happens only at a request's limit.
A module's constructor, its renaming and its SQL functions, such as `snippet()`, are still trusted.

**What failed.** Nothing else was tried.
