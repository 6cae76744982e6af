# waiting_drop_cascades: a DROP that waited behind a migration passed the guard against cascades

**Status:** fixed. **Kind:** lost data. **Found by** a tester of SQL, by reading.

**How it showed.** A caller had [turned foreign keys off on another stream](foreign_keys_off.md). Its `DROP TABLE` waited while another transaction gave that table a child, and then deleted the child's rows.

**Cause.** The guard judged the statement as it was first compiled. SQLite compiles it again as it runs, if the schema has changed.

**Fix.** The sandbox refuses that second compilation if it cascades, and the client gets the guard's error.

**Test.** `a_drop_that_waits_behind_the_creation_of_a_child_does_not_cascade_to_it` in the engine's `losses.rs`, which failed before the fix.

**Cost.** None.

**What failed.** Nothing else was tried.
