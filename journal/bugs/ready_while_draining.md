# ready_while_draining: `/ready` stayed 200 for over a second after SIGTERM

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** Meanwhile every wait got 503.

**Cause.** Readiness ended only when the term resigned, after its successors had been warned.

**Fix.** It ends when the drain begins.

**Test.** `tests/repro/ready_while_draining.py`, and `a_node_is_not_ready_from_the_moment_that_its_drain_begins` in the simulator.

**Cost.** None.
