# content_taken_for_inner: a search table's external content could not be written if it was called `NAME_content`

**Status:** fixed. **Kind:** broken promise (SQL runs as in stock SQLite). **Found by** a tester of SQL and streams.

**How it showed.** After `CREATE VIRTUAL TABLE docs USING fts5(body, content=docs_content)`, the client's own `docs_content` "may not be modified". A file with that layout and the usual triggers was refused on import.

**Cause.** SQLite's defensive mode, which [keeps clients from inner tables](shadow_table_write.md), knows those by their names alone. Stock SQLite in that mode does the same.

**Fix.** With `external-content.patch`, `NAME_content` is not an inner table of an FTS4 or FTS5 table that has a `content=` option which plainly names a table.
Either module then makes no such table and writes to none, or else refuses its arguments. SQLite marks inner tables before it connects any module, so the patch reads the option itself, and takes whatever it does not recognize for none.

**Test.** `external_content_can_be_written_whatever_it_is_called` in the engine's `sqlite.rs`, which failed before, and `external_content_may_have_its_triggers_whatever_it_is_called` in its `import.rs`.
`no_table_that_a_search_module_made_can_be_written_whatever_its_options_look_like` tries 25 spellings of options on each module, and fails if an empty name is taken for a table's.

**Cost.** One more patch. A node of an earlier build still refuses such writes.

**The second fix.** A table was still taken for an inner one if it was called `NAME_content` beside a table with no content, or `NAME_docsize` beside one that keeps no sizes.
The patch now reads all the options that decide this, with FTS5's abbreviations. `a_table_can_be_written_beside_a_search_table_that_has_no_inner_one_of_its_name` failed before.

**What failed.** Nothing.
