# stray_transaction: a stopped query left its stream in a transaction that nobody had begun

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** FTS4's `optimize()` ran out of time between its own SAVEPOINT and RELEASE. The stream's later writes were acknowledged, and were rolled back when it closed.

**Cause.** The runner looked only for a transaction that had ended unasked, never for one that had begun so.

**Fix.** After every statement, `Runner::follow_transaction` holds SQLite's state against what the client asked for. Only a BEGIN or a SAVEPOINT that succeeded may leave autocommit; whatever else does is rolled back. Inside a transaction the same stop could leave half of the function's work, so a read that has changed rows and is then stopped loses the transaction, as does a savepoint statement that is stopped, or a ROLLBACK that fails.

**Test.** `a_query_that_is_stopped_leaves_no_transaction_of_its_own` in the engine's `losses.rs`, seen to fail without the fix. The cases inside a transaction come from reading, and have no test of their own.

**Cost.** None.

**Attacked.** `optimize()` was stopped at 190 different moments inside a transaction, and each time the transaction was committed whole or not at all, with a sound index (`a_query_that_is_stopped_while_it_writes_loses_its_transaction`). A stopped savepoint statement and a failed ROLLBACK were checked by reading.
