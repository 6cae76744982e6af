# content_taken_for_inner: a search table's external content cannot be written if it is called `NAME_content`

**Status:** open. **Kind:** broken promise (SQL runs as in stock SQLite). **Found by** a tester of SQL and streams.

**How it shows.** After `CREATE VIRTUAL TABLE docs USING fts5(body, content=docs_content)`, the client's own `docs_content` "may not be modified". A file with that layout and the usual triggers is refused on import.

**Cause.** SQLite's defensive mode, which [keeps clients from inner tables](shadow_table_write.md), knows those by their names alone. Stock SQLite in that mode does the same.

**Test.** `external_content_can_be_written_whatever_it_is_called`, in the engine's `sqlite.rs`, is expected to fail.

**What was tried.** Nothing. Only the module knows from its arguments which tables are its own, and SQLite marks them while it loads the schema, before it connects any.
A mistake there would open inner tables to clients, while this is a clear error that another name avoids.
