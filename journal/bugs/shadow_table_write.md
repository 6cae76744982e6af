# shadow_table_write: a trigger wrote any bytes to the inner tables of FTS or an R-tree

**Status:** fixed. **Kind:** security. **Found by** the review of `b536d18`.

**How it showed.** FTS3 adopted a table `NAME_stat` that had a trigger, and so fired it from inside a statement of its own.

**Cause.** Defensive mode allows such a write in whatever is compiled while another statement runs, and checks a trigger only when it is made.

**Fix.** `shadow-tables.patch` refuses the write in every trigger's program, which includes the actions of foreign keys. No module has triggers of its own.

**Test.** `a_trigger_cannot_write_to_the_inner_tables_of_an_index` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** None.

**Attacked.** An index, a TEMP trigger, ALTER, DROP and a rename onto an inner table's name were each refused. FTS3 and FTS4 still adopt a `NAME_stat` that exists, and drop it with their own, as in stock SQLite.
3,600 random scripts gave them one with hostile bytes, with triggers that re-entered the index, or as a view or a virtual table. AddressSanitizer found nothing.
