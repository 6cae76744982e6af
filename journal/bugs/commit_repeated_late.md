# commit_repeated_late: a COMMIT that was repeated after ten minutes was told that it had not committed

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** Its record had expired, and the repeat got `TRANSACTION_LOST`.

**Cause.** The lack of a record was taken for proof.

**Fix.** A baton bears the database's age, by which records expire too. A commit is never older than its baton, so while the baton is younger than a record's life, a missing record is proof. After that a writer gets 400 `BATON_EXPIRED`, which says that the outcome is unknown. A failover can set the age back, but only to that of the last checkpoint or commit, which still has every record that had not expired by then.

**Test.** `a_commit_that_outlives_its_record_is_not_called_lost`, in the simulator's `repeats.rs`.

**Cost.** Batons are a few bytes longer. A transaction that was merely left for ten waking minutes also gets the new code, and its client must open a new stream.

**Attacked.** By reading: records and batons expire by the same rule and the same age. Nothing was found.
