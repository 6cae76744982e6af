# failed_query_writes: a query of an R-tree with a wrong column ended another stream's transaction

**Status:** fixed. **Kind:** broken promise. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** Beside an open transaction, `SELECT typo FROM r` was answered after 5 s, and the transaction's `COMMIT` then got `TRANSACTION_LOST`.

**Cause.** An R-tree compiles its own `INSERT`s as it is connected, so the authorizer took the query for a write. A write that fails binds its key, and waits for the writer's turn to do so.

**Fix.** A statement that fails to compile with `SQLITE_ERROR` is judged as a skipped one is, by its grammar alone.

**Test.** `a_query_of_an_r_tree_that_does_not_compile_waits_for_no_writer` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** None.

**Attacked.** By reading only: a write that fails to compile still binds its key, alone, in a batch and in a script.
