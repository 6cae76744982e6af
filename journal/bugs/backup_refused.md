# backup_refused: some exports could not be imported

**Status:** fixed, but for one kind of index. **Kind:** wrong answer.

**How it showed.** Five kinds of database that ordinary SQL makes were exported and then refused, and `verify` called one of them damaged. Trying more
found three others: an FTS4 table whose content table was dropped, and a generated column that `ADD COLUMN` gave an unknown function, or that fails on
an old row.

**Cause.** The check made the whole schema again in one guessed order, compiled every view and trigger, and had limits that SQL has not. The integrity
check held FTS4 against its external content, and computed virtual columns.

**Fix.** Each table or view is now judged alone on an empty database, with its indexes and triggers, so there is no order to guess and the time is
linear. Bodies of views and triggers are left to the sandbox when they run, as a client's are. The only limits on a schema are SQL's own, on its memory and its time to parse.
A virtual table's inner tables still may not be views or have triggers. `importing.patch` spares the rest, on the checking connections alone.

**Test.** `whatever_sql_can_build_can_be_imported` builds each database in the engine and imports its pages. The test of views that take for ever to compile is replaced by one of a schema that is slow to check, since SQL makes such views. The test of damaged files now allows one finding: an
FTS4 index that is out of step with its external content. `a_search_index_is_held_against_its_own_content` and
`a_virtual_tables_own_data_cannot_be_a_view_or_have_a_trigger` pin what must still be refused. The new tests were not run without the fix; the script
fails without it.

**Cost.** One more patch to SQLite. Damage that only makes an FTS4 index differ from its external content is not noticed.

**What failed.** An index on a `LIKE` expression that was written under `PRAGMA case_sensitive_like` is wrong by SQLite's own check, and is still
refused; a test marks it. `REINDEX` before the export mends it. A file with views is still rewritten by `VACUUM INTO`, whose time grows with the
square of the number of tables, and nothing near the limit on a schema has been tried.
