# commit_again_no_reply: a repeated `COMMIT` was told that its transaction was lost

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A transaction whose `INSERT OR IGNORE` changed nothing committed. Its `COMMIT` got `BATON_REUSED` under another key, and `TRANSACTION_LOST` after a restart.

**Cause.** Each request forgot that an earlier one had written, so a `COMMIT` that changed no page left no record. The reply in memory was found only under its own key.

**Fix.** The connection remembers that its transaction has tried to write, and its commit is then recorded. In memory, the request that ended a transaction is known by its body alone.

**Test.** `tests/repro/commit_again_no_reply.py`, and `a_commit_that_changes_no_page_is_recorded_if_it_ends_a_write_and_repeats_under_any_key`.

**Cost.** Such a `COMMIT` takes a txid, and waits for the bucket.

**Limits.** A transaction that only read leaves no record, or every reader would be a writer. After a failover its `COMMIT` is told `TRANSACTION_LOST`, and it is true that nothing was committed.
A copy under a new key that comes after its stream has committed again gets `BATON_REUSED`. Its client has had the first reply, since it has used the next baton.
