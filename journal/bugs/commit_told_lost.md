# commit_told_lost: a COMMIT that was sent again under another key was told that it had not committed

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** Once the owner had forgotten the stream, or after a failover, the repeat got `TRANSACTION_LOST`.

**Cause.** The commit was recorded under the client's key or under its step, never both, and a stream that the engine did not have was called lost.

**Fix.** A record names the step that made it, and is also found by that step's stream. The same body gets the first reply under any key. Another body, or an earlier baton of the transaction, gets `BATON_REUSED`. Keying by the step alone would have been simpler, but the client's key could then have been used again with another body.

**Test.** `a_transaction_that_committed_is_not_called_lost_under_any_key_or_baton`, in the simulator's `repeats.rs`.

**Cost.** The format: a byte more in each idempotency record, and about 20 in a step's.

**Attacked.** By reading: a step's record keeps its step through a deletion and through the trimming of replies, and a refused COMMIT leaves no stream for a late copy to commit. Nothing was found.
