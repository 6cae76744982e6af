# vec_inner_table: SQL could change the inner table that holds vectors, and so make an export that was refused

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [backup_refused](backup_refused.md).

**How it showed.** A trigger could be made on `v_vector_chunks00`, and no import accepts a trigger on an inner table.

**Cause.** `sqlite-vec` left those tables out of the list of its own, and SQLite looks for the owner of one only before the last underscore.

**Fix.** `sqlite-vec.patch` and `shadow-tables.patch` close them like the others.

**Test.** `the_inner_table_that_holds_vectors_is_as_closed_as_the_others` in `crates/engine/tests/engine/sqlite.rs`.

**Cost.** None.

**Attacked.** Vectors were inserted, updated, searched and deleted, also by triggers, beside tables with names like the inner ones. Nothing was refused.
