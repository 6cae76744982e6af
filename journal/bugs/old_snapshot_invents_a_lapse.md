# old_snapshot_invents_a_lapse: an old snapshot called a released lease lapsed

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, before format 5 was released.

**How it showed.** One transaction read `held` and then `lapsed`, of a lease that had been released in time.

**Cause.** The snapshot's deadline was held against the present clock. The latest table had nothing to log, so the reply left.

**Fix.** A snapshot tells of a new lapse only while the latest table still has that grant unreleased. Otherwise the lease is `held`, as it was in that snapshot.

**Test.** The script of this name.

**Cost.** One more lock for each call of `roost_lease`.
