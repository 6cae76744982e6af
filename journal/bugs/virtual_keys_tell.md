# virtual_keys_tell: another stream's read changed what pragmas said of a virtual table's key

**Status:** fixed. **Kind:** wrong answer. **Found by** a developer, after [virtual_parent_called_corrupt](virtual_parent_called_corrupt.md), which has the same cause.

**How it showed.** `index_list` and `index_info` gave no rows for a `vec0` table with a text key, until some stream had read that table on the same connection. Then they showed an index that is in no schema.
And `table_info` of an `fts5vocab` table put all four columns of its key in first place, if it was the first to use that table, and otherwise numbered them.

**Cause.** As in stock SQLite. A virtual table's `PRIMARY KEY` is known only once the table has been connected, and streams take turns on connections.

**Fix.** With `virtual-keys.patch`, `table_info` connects the table before it looks for the key. `index_list` and `index_info` never show that index, which has no pages.
By reading, `table_list` connects every table first, and `foreign_key_check` takes none for a parent.

**Test.** `the_key_of_a_virtual_table_looks_the_same_whether_or_not_it_has_been_read` in the engine's `sqlite.rs`, which failed before the fix.

**Cost.** One more patch.

**What failed.** Nothing else was tried.
