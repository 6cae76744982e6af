# compile_takes_snapshot: a transaction that had read nothing was told that another had written since it read

**Status:** fixed. **Kind:** false refusal. **Found by** a tester of SQL.

**How it showed.** After a `BEGIN`, an `INSERT` with a trigger into a search table or an R-tree waited behind another writer, and then failed with `SQLITE_BUSY_SNAPSHOT`. It succeeded if any stream had used that table on the same connection before.

**Cause.** Compiling connects a virtual table, which reads its inner tables, and in a transaction SQLite keeps that read. A stock connection meets this once in its life, but a stream may be given a new connection at any time.

**Fix.** With `compile-no-snapshot.patch` a read that began in compiling ends with it, as it always has in autocommit. So the modules check what they remember of it, as they do on a pooled connection.

**Test.** `a_first_write_waits_its_turn_though_compiling_it_connects_a_virtual_table` in the engine's `losses.rs`, which failed before the fix.

**Cost.** One more patch.

**What failed.** Nothing else was tried.
