# virtual_parent_called_corrupt: a foreign key to a virtual table had a sound database called corrupt

**Status:** fixed. **Kind:** wrong answer. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** A table referred to the text key of a `vec0` table, or to an `fts5vocab` table. A write to it failed with "foreign key mismatch" on a new connection, but with "database disk image is malformed" on one where
any stream had used the virtual table. Every later write of that transaction failed in the same way, and so did its `COMMIT`.

**Cause.** As in stock SQLite. Once it is connected, a virtual table with a `PRIMARY KEY` has an index that has no pages, and the foreign key opened that.

**Fix.** With `inner-parents.patch` no virtual table is a parent, whether or not it is connected.

**Test.** `a_foreign_key_to_a_virtual_table_does_not_make_its_database_look_corrupt` in the engine's `sqlite.rs`, which failed before the fix.

**Cost.** None.

**What failed.** Nothing else was tried.
