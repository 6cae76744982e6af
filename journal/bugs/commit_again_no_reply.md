# commit_again_no_reply: a repeated `COMMIT` was told that its transaction was lost

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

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

**The fix for readers.** The proof above assumed that a reader which has timed out must be told so. It need not be: all that it showed was durable and witnessed before its baton left the node, so it is serializable at its snapshot whatever came next.
The baton now says "has only read" and names that snapshot, and a `COMMIT` that is the first statement to meet the loss succeeds, with that txid. Both histories then give one reply, and nothing is written.
`the_commit_of_a_reader_gets_its_reply_after_a_failover` now holds. `outcomes.rs` has the txid, and six transactions that must still be told of their loss.

**What is left, and why.** A `quick` reader's snapshot was not witnessed. A transaction that holds the write lock may be its client's mutex, and one with TEMP objects loses those. Each must fail if it has timed out, so the proof above applies to them as it stands.

**The rest.** Each of those three had a way out.
- A `quick` reader's `COMMIT` never promised a witness, so it has no more reason to fail than a default reader's. What it showed was durable.
- A lost stream with TEMP objects is told so by its next statement. That is just what it would see if they had been lost after the `COMMIT`.
- The proof does not apply to a holder of the write lock, which may write. Its `COMMIT` now leaves a record. That costs it a `txid` and a wait, and tells a client that used the lock as a mutex that it was never lost.

So a transaction is either a reader, whose lone `COMMIT` always succeeds, or has its `COMMIT` recorded. A reader's request that has queries before its `COMMIT` is a read, and like any other is run again.
The tests are `every_commit_that_changed_nothing_gets_its_reply_again_after_a_failover`, the script with `lock`, and the deliberate bug `a-lock-holders-commit-leaves-no-record`.
