# inner_table_as_parent: a foreign key to an inner table corrupted a full-text index, and made exports that were refused

**Status:** fixed. **Kind:** lost data, wrong answer. **Found by** an attack on the fix of [backup_refused](backup_refused.md).

**How it showed.** After `CREATE TABLE c (x REFERENCES f_data)`, a transaction wrote to the FTS5 table `f`, ran another statement and committed. Searches then missed its rows, and
the export failed the integrity check. So it did after a `DELETE` that a key to `f_content` had refused. With a mismatched key to `r_parent`, the R-tree could not be opened, nor its export imported.

**Cause.** SQLite enforces a foreign key in a module's own statements too, and no module expects those to fail for it.

**Fix.** With `inner-parents.patch` an inner table is no parent, just as a virtual table is none. A write to the child fails with "foreign key mismatch", and the module's writes look for no children.

**Test.** `an_inner_table_of_an_index_is_no_parent_of_a_foreign_key` in `crates/engine/tests/engine/sqlite.rs`, and a case of `whatever_sql_can_build_can_be_imported`. Both failed before the fix.

**Cost.** A key to `NAME_content` works in stock SQLite for as long as it refuses nothing. Here its child cannot be written while foreign keys are on, and its actions do not run.

**Attacked.** On a real node, with a key to an inner table of `vec0`, and one to a table that became an inner one later. Both exports were imported. The cost is a real difference from stock SQLite, and
`api.md` states it.

**A second fix.** A child could still have rows, from an import or from a time when foreign keys were off, and they were orphaned without an error when their parent went.
With `inner-children.patch`, a client's write to the virtual table, or its `DROP`, fails with `SQLITE_CONSTRAINT` while such a child has any row and foreign keys are on. The check comes before the module is called,
and the message names the child. `the_children_of_an_inner_table_are_not_orphaned` fails without it. It costs such a database every write to that index, where stock SQLite refuses only some, until the child is rebuilt without its key.

**Attacked again.** FTS4's `optimize()` writes from a query, and so still orphaned the children of `NAME_segments`. It now has the same check (`nor_are_they_by_a_query_that_optimizes`, which failed before).
By reading, every other write to a virtual table passes the place of the check.
