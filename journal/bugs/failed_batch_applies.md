# failed_batch_applies: a batch was reported as rolled back, and an earlier copy of it then committed

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** The batch failed in a SELECT before its INSERT. The client mended the cause and sent it anew, and a delayed first copy committed as well.

**Cause.** Only a statement that ran as a write bound the key. A skipped one did not, nor did a write whose COMMIT was skipped, the rest of a failed script, or an UPDATE that failed to compile after it had read a column.

**Fix.** The engine asks SQLite what each skipped or failed statement is, with an authorizer that denies everything (`sql/intent.rs`). If the request could have committed, it is published as a transaction with no changes.

**Test.** `a_request_that_failed_is_a_write_if_another_copy_of_it_could_commit` in the engine, which also lists what must cost no write, and `no_copy_of_a_batch_that_failed_before_its_write_applies` in the simulator's `repeats.rs`. Seeded runs deliver late copies of failed batches; the break `ASkippedWriteBindsNoKey` undoes the fix.

**Cost.** Such a batch waits for the bucket, as a failed write always has. A skipped statement is parsed once or twice. A skipped pragma or EXPLAIN, and a script that fails with statements left, count as writes.

**Attacked.** An UPDATE that had called a function, and then ran out of memory while compiling a view, bound no key: it passed for a query. Failures for memory, time or corruption now ask `sql::intent` too, and `a_write_that_a_view_keeps_from_compiling_is_still_a_write` failed without that. By reading: statements that are halted after a failed BEGIN bind the key. A batch that leaves its transaction open binds none, although another copy could commit by taking another branch, such as a ROLLBACK that this one skipped and that has writes behind it.
