# txid_wrong_in_a_deploy: a repeat bore a later txid than its commit's

**Status:** fixed. **Kind:** wrong answer. **Found by** reading.

**How it showed.** An owner of format 3 or earlier answered a write, and a newer one its repeat. That bore the database's latest txid, so a restore to it gave a later state.

**Cause.** Those releases keep no txid with a reply, and the latest stood in for it.

**Fix.** Such a repeat has no `Roost-Txid`, just as its first reply had none.

**Test.** `tests/repro/txid_wrong_in_a_deploy.py`.

**Cost.** None.

**Limits.** No newer node can supply the txid that an older owner leaves out: by the time that it asks, others may have committed.
After a backup is restored, txids that the original had used come again. The backup cannot know how far the original went, and nothing tells its first node that it is a backup's.
