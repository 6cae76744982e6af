# temp_view_keeps_columns: a TEMP view gave one column's values under another's name

**Status:** fixed. **Kind:** wrong answer. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** A stream read a TEMP view of `SELECT * FROM t`, dropped `t(x, y)` and made `t(y, x)`. `SELECT x` from the view then gave the values of `y`. So it did after a TEMP table had hidden `t`.
With another number of columns the view failed instead. No fault is needed.

**Cause.** As in stock SQLite. A view remembers its columns, and forgets them only when a table of its own database is dropped, or the schema is parsed again.

**Fix.** With `view-columns.patch` every view forgets them when a client's statement changes either schema.

**Test.** `a_temp_view_gives_the_columns_that_its_table_has_now` in the engine's `sqlite.rs`, which failed before the fix.

**Cost.** One more patch. A change of the schema goes once through its tables, if a view has been used since the last.

**What failed.** Nothing else was tried.
