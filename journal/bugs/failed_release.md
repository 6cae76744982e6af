# failed_release: after a RELEASE had failed, the rest of its transaction was committed alone

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** A transaction that was begun by SAVEPOINT passed its size limit at its RELEASE. A second RELEASE then committed only what had come in between.

**Cause.** SQLite rolls back there but stays out of autocommit, and the runner knew a rollback only by autocommit.

**Fix.** A rollback hook says when SQLite has rolled back (`context/transaction.rs`). Unless the client asked for it, by ROLLBACK or by a constraint of its own, what is left is ended and the transaction is lost. That includes a COMMIT that fails and rolls back: other failures of a COMMIT leave its transaction open, so a client cannot be expected to know that this one did not.

**Test.** `a_transaction_whose_commit_fails_is_lost` in the engine's `losses.rs`, seen to fail without the fix.

**Cost.** After such a COMMIT the client must send ROLLBACK, where SQLite would need none.

**Attacked.** The differential test of streams, run on 2,500 seeds, found only [snapshot_outlives_rollback](snapshot_outlives_rollback.md).
