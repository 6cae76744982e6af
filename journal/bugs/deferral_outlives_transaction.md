# deferral_outlives_transaction: foreign keys stayed deferred after a lost transaction

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [socket_busy_begin](socket_busy_begin.md).

**How it showed.** A transaction set `PRAGMA defer_foreign_keys`, was lost in a failover, and was ended by its COMMIT's refusal. The next transaction's INSERT of an orphan succeeded.

**Cause.** The baton carried the flag to a new connection. SQLite clears it when a transaction ends, and a COMMIT that is refused never reaches SQLite.

**Fix.** That refusal clears it.

**Test.** `foreign_keys_are_not_deferred_beyond_a_lost_transaction` in the engine's `losses.rs`, which failed before.

**Cost.** None.
