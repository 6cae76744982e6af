# stuck_interrupt: after a write to an R-tree, one stopped query made every later statement fail

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** A query whose reply was too large, or whose time ran out, left even ROLLBACK failing, while the stream kept the writer's turn.

**Cause.** SQLite forgets an interrupt only when no statement is active, and an R-tree keeps a blob open until its transaction ends.

**Fix.** With `interrupt.patch`, each compile and each statement that the engine begins clears it.

**Test.** `a_query_that_is_stopped_after_a_write_to_an_r_tree_fails_alone` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** None.

**Attacked.** By reading only. Nothing was found.
