# vec_rename: a vec0 table that was renamed failed until it was renamed back

**Status:** fixed. **Kind:** wrong answer. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** `ALTER TABLE v RENAME TO w` succeeded, and then `w` could not be read, written or dropped.

**Cause.** `sqlite-vec` finds its inner tables by the table's name, and had no method for a rename.

**Fix.** `sqlite-vec-rename.patch` renames them all in the same statement. A table that an older build left without them is renamed alone, so it can still go back to its old name.
A `DROP` that failed also freed the table's description while SQLite kept using it, and no longer does. SQLite itself refuses every other `ALTER` of a virtual table, and any of an inner one.

**Test.** `a_vector_table_can_be_renamed` in the engine's `sqlite.rs` fails without the patch. It covers every kind of column, TEMP, a rollback, and a clash of names half way through.
`a_vector_table_that_was_renamed_without_its_inner_tables_can_go_back` covers the older build's, and the import of a table that was renamed.

**Cost.** One more patch.

**Attacked.** With fourteen scripts on a real node, each then exported and imported: names that clash with inner tables, views, triggers, a TEMP table of the same name, a savepoint, and `legacy_alter_table`.
Nothing was lost. A view that names an inner table makes the rename fail, with an error that says so.
