# search_table_takes_namesake: dropping a full-text table dropped a client's table too

**Status:** fixed. **Kind:** lost data. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** A client had a table `f_stat` or `f_docsize`. It made an FTS3 table `f`, or gave one that name, and dropped it. Its own table was gone too.
And a client's `f_content`, which is read-only while there is a search table `f`, stayed so after `DROP TABLE f` until its stream had a new connection.

**Cause.** As in stock SQLite. FTS3 and FTS4 make their `_stat` table only if there is none, and drop `_stat` and `_docsize` whether they made them or not. And a table is marked as an inner one when it is parsed, and never unmarked.

**Fix.** With `namesakes.patch` they refuse a name whose `_stat` table exists, as they do for their other inner tables, and drop only a `_docsize` of their own. Dropping a virtual table unmarks what it leaves.

**Test.** `a_search_table_neither_adopts_nor_drops_a_clients_table` and `a_clients_table_can_be_written_once_its_virtual_namesake_is_dropped` in the engine's `sqlite.rs`. Both failed before the fix.

**Cost.** One more patch. A `_stat` table that was adopted before the fix cannot be told from the search table's own, and stays with it.

**What failed.** Nothing else was tried.

**Attacked.** The same [random scripts](../attacks-on-sql.md#the-parsed-schema) made, renamed and dropped search tables beside tables with their inner tables' names, and found nothing in this fix.
Only read: that dropping one virtual table cannot unmark another's inner table, and that an import makes each table alone, so that a file's own `_stat` table is not in the way.
