# drop_misses_its_row: an imported file let SQL write any bytes to a search table's inner tables

**Status:** fixed. **Kind:** security, lost data. **Found by** a tester of SQL and streams.

**How it showed.** In a file, the row of table `t` in `sqlite_schema` had `T` for its `tbl_name`. It was imported. `DROP TABLE t` freed its page and left the row, and a new FTS5 table got that page.
On the next connection `t` was back, and an `UPDATE` of it changed the search index.

**Cause.** SQLite loads a schema in any case, as far as the first NUL, and from blobs too. But `DROP` and `ALTER` find their rows by exact comparison.

**Fix.** An import refuses a file unless each row's type and names are exactly what SQLite would write: `exact-names.patch`, and a query for the rest and for the indexes of constraints.

**Test.** `a_file_is_refused_if_a_drop_or_a_rewrite_could_miss_a_row_of_its_schema`, in the engine's `import.rs`, with 46 such files, and `a_file_is_refused_if_a_row_of_its_schema_hides_behind_a_namesake`.

**Cost.** One more patch and one more query. Such a file, which only an edit by hand or another writer makes, must be dumped and loaded again before it can be imported. One that was imported earlier is not found out.

**What failed.** Exact names alone. A second row of the same name that says `IF NOT EXISTS` is passed over, with any root page, until the first is dropped. The query now refuses that too.
The attack on the fix found a third way: a row for the key of a `WITHOUT ROWID` table, which SQLite never writes, and which hid that table's own root page from the check.
The patch refuses it: `a_file_is_refused_if_a_table_without_rowids_has_another_root_than_its_key`.
And a fourth, with a fuzzer of such rows: a `rootpage` that is a blob, which `auto_vacuum` misses when it moves that page. The query refuses it. In 3,129 accepted files the fuzzer found no other.
