# search_table_names: a full-text table could take a name that made it unusable, or its export unfit to import

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [backup_refused](backup_refused.md).

**How it showed.** An FTS table that was renamed to the name of one of its columns, or to `rank` or `docid`, could not be opened again. A new FTS4
table took a view, or a table with a trigger, for its own `_stat` table. An import refused both files.

**Cause.** SQLite checks a table's name against its columns only as it opens the table, and makes `_stat` only if nothing has that name.

**Fix.** `search-names.patch` refuses both statements.

**Test.** `a_search_table_takes_no_name_that_clashes`, which fails without the fix.

**Cost.** One more patch.
