# stale_view: a view that reads no table kept its old rows after it had been replaced

**Status:** fixed. **Kind:** wrong answer. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** A stream that kept its connection, for a TEMP table or a transaction, queried a view of constants. Another stream replaced the view, and was acknowledged.
The same query went on giving the old constants, even after the first stream had read newer rows. A transaction that had read only such a view had no snapshot.

**Cause.** A compiled statement checks the schema only as it opens a table. Once the view is flattened into its query, there is none. Stock SQLite has the same fault for a statement that is kept.

**Fix.** With `current-views.patch`, expanding a view makes the statement read the view's database.

**Test.** `a_view_that_reads_no_table_is_as_current_as_any_other` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** Such a query now reads the database's first page.

**Attacked.** By renames and a trigger over such a view and a TEMP one. Nothing was found.
