# own_renewal_loses_transaction: a transaction that asks about a lease is lost if its own step renews or releases it

**Status:** open. **Kind:** needless refusal. **Found by** an independent tester of the fixes, before they were released.

**How it shows.** Its first step renews its lapsed lease, or releases it, asks `roost_lease` and writes. Its `COMMIT` gets `TRANSACTION_LOST`, with no other client.

**Cause.** The step's SQL is told the state from before its header applies, and [the check at the commit](write_commits_behind_a_grant_it_missed.md) excuses only an own grant. That check stays, since a wrong answer is worse.

**No fix has been tried.** A step that commits a lease could bring its transaction's answers for that name up to date.

**Test.** `tests/repro/own_renewal_loses_transaction.py` is expected to fail.
