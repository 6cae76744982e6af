# edit_drops_dead_run: after an edit, a dead worker's run never comes due

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A worker dies in an approved node, and `status` says `"died"`. After an `update_state` of another field it says `"idle"`, with that node still next. The run never comes due, so no worker finishes it. Both savers do it.
An edit that is sent again while it gets `LEASE_HELD` arrives just as the lease lapses, and so races the recovery.

**Cause.** An edit takes the thread's lease for its own commit, and so releases it. The lapsed lease was the only sign of the death. A prune and a refused `Command` leave it.

**Fix.** An edit's commit checks that the lease has not lapsed. If it has, the edit takes a lease of 1 ms, which it never releases, and commits under that fence. So the old worker is still fenced, and the run is still due. Only such an edit waits more, twice.
To refuse the edit, as a `Command` is refused, would leave no way past a node that kills every worker.

**Test.** `test_an_edit_fences_a_dead_worker_and_leaves_its_run_to_be_resumed`, its twin in `leases.test.ts`, `tests/repro/edit_drops_dead_run.py`, and with `js`. The control makes no edit.
