# alter_leaves_search_stale: `ALTER COLUMN` changed a search table's content behind its index

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `f8073616`.

**How it showed.** After `'007'` became 7, a search missed the row, and later failed as corrupt.

**Cause.** The rewrite fires no trigger.

**Fix.** The statement hashes the rows of each search table whose external content is that table or a view, before and after, and fails if they differ. A `rebuild` was rejected: it would add the rows that an application's triggers leave out on purpose.

**Test.** `tests/repro/alter_leaves_search_stale.py`, the engine's `differential_alter.rs`, and `a_text_that_a_search_table_has_indexed_is_not_changed_behind_its_back`.

**Cost.** Two scans of that content. A table that only triggers fill, a search table included, keeps the old values, as after a rebuild in stock SQLite. That [broke a contentless one](alter_leaves_contentless_search.md).
