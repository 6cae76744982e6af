# open_batch_applies: a batch left its transaction open and was rolled back, and a late copy of it committed

**Status:** fixed. **Kind:** wrong answer. **Found by** the simulator, and its last case by an audit of the documents.

**How it showed.** In the simulator: `BEGIN`, a query that fails, and a `ROLLBACK` and an `INSERT` that are skipped. The client rolled back. A late copy took the other branch, and its `INSERT` committed by itself.

**Cause.** A request that left its transaction open was taken for one that cannot commit. But another copy can be in autocommit where this one was not: it may skip a conditional `BEGIN`, run a `COMMIT` or `ROLLBACK` that this one skipped, or meet a conflict that is resolved by `ROLLBACK`. The last needs no condition and no failure: the copy conflicts with the rows that its own transaction has since committed.

**Fix.** The runner notes the first such place, and a write behind it binds the key. Any write in a transaction that the request began is taken to be one that may roll back.
What follows it is still safe if that failure would stop it: the rest of a script, or a step that depends on the one before or on the transaction being open.

**Test.** `a_request_that_leaves_its_transaction_open_is_a_write_if_another_copy_could_leave_it` in the engine's `transactions.rs`, which also lists what must cost nothing, and `no_copy_of_a_batch_that_failed_before_its_rollback_applies_the_write_behind_that` in the simulator's `repeats.rs`.
In the engine's `copies.rs`, `nor_does_one_that_a_newer_trigger_rolls_back_halfway`, and the random requests, one of whose states has such a trigger.

**Cost.** Such a step of a transaction waits for the bucket, and its key cannot begin the transaction anew. That includes a `BEGIN` with two writes that have no conditions, in one request.

**What failed.** The first fix patched SQLite to say whether a compiled statement can roll back. But the schema was that copy's. `BEGIN` and two `INSERT`s bound no key, and the client committed.
A trigger with `RAISE(ROLLBACK)` that was created later failed the first `INSERT` of a late copy, and the second committed by itself, for a second time. The patch is gone.

A tester of the promises then found one more way out, with no change of schema. A script stopped short of its `SAVEPOINT s` in the late copy, so a `RELEASE s` behind it committed.
In a transaction, each statement of a script but the first now counts as conditional: `nor_does_one_whose_script_stops_short_of_an_inner_savepoint`.

**Attacked.** The first fix, with 80,000 random pipelines of batches, scripts, conditions and savepoints, each run on three states, in and out of a transaction, and after a failover. No way out of an open transaction was missed. They did find [idle_drop_applies](idle_drop_applies.md).
