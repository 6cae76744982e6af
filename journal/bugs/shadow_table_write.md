# shadow_table_write: a trigger wrote any bytes to the inner tables of FTS or an R-tree

**Status:** fixed. **Kind:** security.

**How it showed.** FTS3 adopted a table `NAME_stat` that had a trigger, and so fired it from inside a statement of its own.

**Cause.** Defensive mode allows such a write in whatever is compiled while another statement runs, and checks a trigger only when it is made.

**Fix.** `shadow-tables.patch` refuses the write in every trigger's program, which includes the actions of foreign keys. No module has triggers of its own.

**Test.** `a_trigger_cannot_write_to_the_inner_tables_of_an_index` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** None.
