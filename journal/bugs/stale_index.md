# stale_index: SQL could leave an index that disagreed with its table

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [backup_refused](backup_refused.md).

**How it showed.** After `CREATE INDEX i ON t (x || "y")` and `ALTER TABLE t ADD y`, the index held other keys than its rows gave. So did one on
`json_quote(x)`, once `json('[1]')` was inserted. Neither export could be imported.

**Cause.** As in stock SQLite. `"y"`, `TRUE` and `FALSE` are constants only while no column has that name. And a value has its JSON subtype while it is
being written, but not when it is read back. For the same two reasons an `UPDATE` can change a stored column whose inputs it has not touched.

**Fix.** `stale-indexes.patch`. An `ALTER TABLE` that changes what such a name means rebuilds the table's indexes, an index sees no subtype on a column, and
an `UPDATE` keeps up every index that may read a stored column. An import again refuses any index that disagrees with its table.

**Test.** `sql_leaves_no_index_stale`, `a_column_that_would_make_the_rows_break_a_unique_index_is_not_added` and `a_damaged_row_is_found_by_any_index`.
Random scripts of tables, indexes, triggers and `ALTER`s, with the import's check after each, found the case of stored columns, and then no other in 58,000.

**Cost.** One more patch. Such an `ALTER TABLE` reads the whole table, and fails if a `UNIQUE` index would break. A `CHECK` sees no subtype either. In a table
with a stored column, every `UPDATE` rewrites the row's entries in the indexes that have an expression, a `WHERE` or a generated column.

**What failed.** At first an import rebuilt such indexes. That left the live database wrong, could not mend a `UNIQUE` one, and let in a file with a damaged
row whenever only an index on an expression showed the damage.

**Attacked.** Rowid aliases, `TRUE`, quoted names, defaults, affinities and `WITHOUT ROWID` tables held. An `UPDATE OR REPLACE` did not: deleting the row in its way can fire a foreign key's
action on the row that is being updated. As in stock SQLite, the old values were then written back, but not to their indexes, and the key was left dangling. Such an `UPDATE` now fails with
`SQLITE_CONSTRAINT`, which costs it a second look at its row. Of 6,000 random scripts of keys, triggers and conflicts, six had left an index stale; of those and 30,000 more, none does.
The test is `a_replace_that_would_change_the_row_that_it_updates_is_refused`.

That check was then tried for false refusals, on 494 tables with added columns of many types and defaults, generated columns, triggers and `UPDATE FROM`. It refused none.
