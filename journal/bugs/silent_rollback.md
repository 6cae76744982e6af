# silent_rollback: SQLite rolled back with no statement failing for it, and the rest of the transaction committed by itself

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** In a transaction at its size limit, connecting an R-tree spilled one page too many. That happened while compiling, in a `describe`, and in `pragma_table_list`, which swallows the error.

**Cause.** The runner looked for a rollback only after a statement that had failed while it ran.

**Fix.** The hook of [failed_release](failed_release.md) is looked at after every compilation, description and run. A statement that survives the rollback is answered `TRANSACTION_LOST`, and a commit hook keeps what is left of it from committing. The rollback hook also notes whether a second statement was running, so that a constraint which fails later is not taken for the client's own `OR ROLLBACK`.

**Test.** `a_rollback_that_no_statement_reports_is_noticed` in the engine's `losses.rs`, seen to fail without the fix.

**Cost.** None.

**Attacked.** The differential test of streams, run on 2,500 seeds, found only [snapshot_outlives_rollback](snapshot_outlives_rollback.md). By reading: `Runner::pass_over` compiles without the hook, but fails the whole request if that ends the transaction.
