# commit_again_no_reply: a repeated `COMMIT` was told that its transaction was lost

**Status:** fixed in part. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A transaction whose `INSERT OR IGNORE` changed nothing committed. Its `COMMIT` got `BATON_REUSED` under another key, and `TRANSACTION_LOST` after a restart.

**Cause.** Each request forgot that an earlier one had written, so a `COMMIT` that changed no page left no record. The reply in memory was found only under its own key.

**Fix.** The connection remembers that its transaction has tried to write, and its commit is then recorded. In memory, the request that ended a transaction is known by its body alone.

**Test.** `tests/repro/commit_again_no_reply.py`, and `a_commit_that_changes_no_page_is_recorded_if_it_ends_a_write_and_repeats_under_any_key`.

**Cost.** Such a `COMMIT` takes a txid, and waits for the bucket.

**A stream that has committed again.** The index knows only a stream's latest record, so a copy of an earlier `COMMIT` under a new key got `BATON_REUSED`. The owner now bisects the blocks that have records of that stream.
Indexing each step would have cost memory for every commit, and missed the records of earlier releases. See `each_commit_of_a_long_stream_gets_its_reply_under_any_key`.

**Why a transaction that only read is left.** It leaves no record, so after a failover its repeated `COMMIT` is told `TRANSACTION_LOST`. That is true: nothing was committed.
The successor finds the same bucket whether the first `COMMIT` succeeded or came after the transaction had timed out, so no answer is the first reply in both cases. A flag in the baton would only swap the case that is wrong.
Recording such a `COMMIT` would make every reader a writer, and give a read-only token a way to change the `txid`. `the_commit_of_a_reader_gets_its_reply_after_a_failover` is expected to fail.

**The proof, checked again.** It stands. Let a reader's `COMMIT` succeed in one history, and in another come after the transaction has timed out. Neither writes to the bucket, so once the owner is dead the two are the same to its successor, whose one answer differs from one of the first replies.
A write for each such `COMMIT` is the only way out. `TRANSACTION_LOST` is the safe answer of the two: the transaction changed nothing, so running it again applies nothing twice.
