# restored_quota_counts_ghosts: a restored tenant was refused for databases that it did not have

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester, on `f8073616`.

**How it showed.** Databases were created while a backup ran, after its listing and before it copied the ledger. In the restored fleet no recount took their charges off.

**Cause.** A recount measured only the names that the bucket lists. An audit did reach the others, but their rows had later versions than any state in the restored fleet.

**Fix.** A recount marks every charged name at its start, and unmarks those that it measures. At its end it measures the rest, whatever their versions, unless they have been raised since.

**Test.** The script of this name.

**Cost.** One more table in each ledger, which is empty between recounts.
