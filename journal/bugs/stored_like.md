# stored_like: a write under case_sensitive_like corrupted an index on LIKE

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [backup_refused](backup_refused.md).

**How it showed.** A stream set the pragma and wrote to a table with an index on a `LIKE` expression. The index then failed the integrity check, and the
export could not be imported. Once that stream parsed the schema again, its statements failed with `SQLITE_CORRUPT`.

**Cause.** SQLite evaluates an index or a generated column with whichever `LIKE` the connection has.

**Fix.** `stored-like.patch` has those use the built-in one always, and keeps the planner from taking a query's case-sensitive `LIKE` for theirs.

**Test.** `like_in_an_index_or_a_generated_column_does_not_depend_on_the_stream` and
`an_index_on_like_can_be_imported_whatever_its_writers_case_sensitivity`. Both fail without the fix.

**Cost.** One more patch. Under the pragma, a query cannot use such an index.

**Attacked.** Four forms of `LIKE`, in whole, partial and generated indexes, written and read under each setting, gave the rows of a scan. That is now
`no_index_on_like_changes_the_rows_of_a_query`.
