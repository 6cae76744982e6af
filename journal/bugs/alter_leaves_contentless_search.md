# alter_leaves_contentless_search: after `ALTER COLUMN`, a search for a deleted row found another

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** Triggers kept a contentless FTS5 table. A change of type made 7 of `'007'`, the row was deleted, and a new one took its id. A search for `007` found the new row.

**Cause.** The conversion fires no trigger, so the deletion took the word `7` out of the index and left `007`. [The earlier guard](alter_leaves_search_stale.md) covered only external content.

**Fix.** The same guard hashes the altered table's own rows if a search table with no content may have indexed them: the table has a trigger, or the search table has a column of that name.
The statement fails if a text would change. Nothing in the schema says more exactly what feeds such an index.

**Tests.** `tests/repro/alter_leaves_contentless_search.py`, and `a_text_that_a_contentless_search_table_may_have_indexed_is_not_changed_either`.

**Cost.** Beside a contentless search table, such a conversion is also refused for a table whose triggers have nothing to do with it. An application that fills the index itself, under other names, must still keep it right, as after any `UPDATE`.
