# open_batch_applies: a batch left its transaction open and was rolled back, and a late copy of it committed

**Status:** fixed; open if the schema gains a way to roll back between two copies. **Kind:** wrong answer.

**How it showed.** In the simulator: `BEGIN`, a query that fails, and a `ROLLBACK` and an `INSERT` that are skipped. The client rolled back. A late copy took the other branch, and its `INSERT` committed by itself.

**Cause.** A request that left its transaction open was taken for one that cannot commit. But another copy can be in autocommit where this one was not: it may skip a conditional `BEGIN`, run a `COMMIT` or `ROLLBACK` that this one skipped, or meet a conflict that is resolved by `ROLLBACK`. The last needs no condition and no failure: the copy conflicts with the rows that its own transaction has since committed.

**Fix.** The runner notes the first such place, and a write behind it binds the key. SQLite says whether a compiled statement can roll back (`may-roll-back.patch`). A write that was skipped or has failed is taken to.

**Test.** `a_request_that_leaves_its_transaction_open_is_a_write_if_another_copy_could_leave_it` in the engine's `transactions.rs`, which also lists what must cost nothing, and `no_copy_of_a_batch_that_failed_before_its_rollback_applies_the_write_behind_that` in the simulator's `repeats.rs`.

**Cost.** Such a step of a transaction waits for the writer's turn and the bucket, and its key cannot begin the transaction anew. Each write in a transaction has its program read through once.

**What is left.** The schema is this copy's. A trigger with `RAISE(ROLLBACK)` that is created between two copies is not foreseen.
So `BEGIN` and two `INSERT`s bind no key. If the client commits, and such a trigger then fails the first `INSERT` of a late copy, the second commits by itself, for a second time.
`nor_does_one_that_a_newer_trigger_rolls_back_halfway`, in the engine's `copies.rs`, is expected to fail. A batch whose steps each depend on the one before, or a script, stops at that failure and is safe.

No fix has been tried. Binding the key of every step with two writes would make each wait for the bucket.

**Attacked.** With 80,000 random pipelines of batches, scripts, conditions and savepoints, each run on three states, in and out of a transaction, and after a failover. No way out of an open transaction was missed. They did find [idle_drop_applies](idle_drop_applies.md).
