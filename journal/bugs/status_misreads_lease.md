# status_misreads_lease: a thread's status can say running or died wrongly

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A thread went from `"died"` back to `"running"` when its database was claimed anew. Another said `"died"` though it had finished, and a resume with no input did not clear that.

**Cause.** Renewals are not stored, so a new owner must treat an unreleased lease as just renewed. And a first save that fails its stamp is still granted the lease.

**Fix.** Nobody is told of a lapse until it is durable. If SQL has seen one that no commit has, the owner makes an empty commit with it, and the reply waits for that. A read of a sleeper that would be the first to see one wakes it.
A pipeline that fails and changes nothing gets no grant, and leaves a lapsed lease lapsed. A run that has nothing to do ends such a lease.

**Options.** To commit every lapse as it happens would take a `txid` from users who never ask, and still leave the moment between the lapse and its commit. A checkpoint takes no `txid`, but may have to wait a second for its turn.

**Cost.** One commit, and at most one wake, for each dead worker that somebody asks about. A lease that nobody has seen lapsed still has its whole time again after a failover, since its last renewal is not stored.

**Test.** In the simulator's `leases.rs`, `a_lapse_that_has_been_told_outlasts_a_failover_whether_or_not_its_database_slept` and `a_pipeline_that_fails_and_changes_nothing_takes_no_lease`. The seeds of `--leases` catch `a-lapse-is-told-unlogged`.
