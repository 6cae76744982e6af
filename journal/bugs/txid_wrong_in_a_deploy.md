# txid_wrong_in_a_deploy: a repeat bore a later txid than its commit's

**Status:** fixed in part. **Kind:** wrong answer. **Found by** reading.

**How it showed.** An owner of format 3 or earlier answered a write, and a newer one its repeat. That bore the database's latest txid, so a restore to it gave a later state.

**Cause.** Those releases keep no txid with a reply, and the latest stood in for it.

**Fix.** Such a repeat has no `Roost-Txid`, just as its first reply had none.

**Test.** `tests/repro/txid_wrong_in_a_deploy.py`.

**Cost.** None.

**Limits.** No newer node can supply the txid that an older owner leaves out: by the time that it asks, others may have committed.
After a backup is restored, txids that the original had used come again. `a_restored_fleet_gives_no_txid_that_the_original_gave` is expected to fail.

**Why a lead does not mend that, as it does for epochs.** The backup cannot know how far the original went, so a lead must cover all that it could have done. A repair takes a txid to the microseconds since 1970, about 2^51.
Clients in JavaScript read a txid exactly only below 2^53, so there is room for at most four such leads.

**What could.** A restored database could jump to the present in microseconds at its first claim. That trusts a clock, and changes its txid with no commit, where the manual says that it goes on from the backup's.
Its history would also need a gap for the numbers in between. This has not been built.
