# backup_refused: some exports could not be imported

**Status:** fixed in part. **Kind:** wrong answer. **Found by** the review of `b536d18`.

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
`a_virtual_tables_own_data_cannot_be_a_view_or_have_a_trigger` pin what must still be refused. The first of these tests and the script
fail without the fix.

**Cost.** One more patch to SQLite. Damage that only makes an FTS4 index differ from its external content is not noticed.

**Slow indexes.** An index on an expression can take ten seconds for each row that SQL adds, so no bound on the whole check admits them all. The same goes for the documents of
a search table, and the objects of a schema. The bound is now on each step: `check-progress.patch` has the check yield a row before each entry of an index, a module's check reads a row for
each document, and every row renews the statement's time. Nothing is skipped. A file that SQL could not have made is still refused, at its first step that is stuck. So is an R-tree whose nodes
name their children twice, since a file has no more renewals than its bytes times its pages.

A small file can now keep a check busy for hours, but no more than a client that repeats slow SQL: it runs in slices in its tenant's share, and ends when its client goes or an operator stops its token.
Each step has half as much time again as a statement. On a node that is slower by more than that, an entry that took all of its 10 s is still refused.
The tests are `an_export_with_a_slow_index_can_be_imported` and `whatever_sql_had_the_time_to_build_there_is_time_to_check`, which failed before, `a_file_whose_check_finds_rows_for_ever_is_refused`,
and the fleet's `the_check_of_a_file_ends_with_its_token`, which times out if the check does not ask the rules.

**Attacked.** Some seventy scripts were exported and imported, and five more kinds were refused. Two are [stored_like](stored_like.md) and
[search_table_names](search_table_names.md), and one is [stale_index](stale_index.md). An FTS4 table with `compress=` is no longer held against its content.
And a schema near its limit ran the import out of memory, so that may now use half as much again. The tests of all five were seen to fail first.

A second attack went for size. A file with a view was rewritten, in a time that grows with the square of the number of tables, only because SQLite's check
could skip the free pages. And that check compiled one program for all tables, so that many typed columns or a long name ran it out of
memory. `check-by-table.patch` has it walk all pages and then take one table at a time, and no export is rewritten any more. The cost is that each tree is
walked once more. A file with a view and 60,000 tables was imported in 7 s. The tests are `an_export_with_views_and_virtual_tables_is_not_rewritten` and `checking_a_file_takes_little_more_memory_than_its_schema`.

A third attack flipped bits, and found that the new check [passed a malformed row](import_undecodable_row.md). Of some ninety more scripts, two made an export that was refused:
see [stale_index](stale_index.md) and [vec_inner_table](vec_inner_table.md).

A fourth ran some 20,000 random scripts. Two kinds of export were refused: see [inner_table_as_parent](inner_table_as_parent.md) and [search_text_in_utf16](search_text_in_utf16.md). So was an FTS4 table
with external content that is named `content`, as the column is that stands in for the content's. `importing-column.patch` gives that column a name which cannot clash.
And under `ignore_check_constraints`, `ADD COLUMN` took a `CHECK` with an unknown function. With `added-checks.patch` it does not; a database that has one already must drop that column. See also [secure_delete_revives](secure_delete_revives.md).

A fifth found that `ADD COLUMN` still took `CHECK (1 OR unknown(x))`, whose call is never compiled. It now looks at every `CHECK` that it adds: `no_check_that_an_import_would_refuse_is_added_for_never_being_evaluated`.
On a real node, 48 files that each take over an hour to check left small queries and a small import unhindered, and their checks ended with their connections. Being 48 tenants, they left a query of half a second
too small a share, and it got 429. A client that sends more bytes behind its file and then hangs up is not noticed until the check ends, which gains it no more than staying would.
`an_export_with_a_slow_index_can_be_imported` went by the wall clock, and failed twice on a crowded machine. It now counts steps.

A sixth went for what `ALTER TABLE` and many requests can add up to: see [grown_object_refused](grown_object_refused.md), [schema_size_hidden](schema_size_hidden.md) and [check_holds_too_much](check_holds_too_much.md).

**The test of what is left.** `a_much_slower_node_can_import_it_too`, in the engine's `import.rs`, is expected to fail.
