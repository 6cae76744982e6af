# wait_ends_in_failover: a wait got 503 in a failover of 15 s

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** A wait of two minutes ended when its owner died and the bucket stalled.

**Cause.** Each call of a wait has 20 s, of which the owner may have held it for 8. Any failure ended the wait.

**Fix.** The wait asks again. It passes a 503 on only after two in a row, and only if its own node is not ready, so that a client does not wait for minutes on one that is cut off.

**Test.** `tests/repro/wait_ends_in_failover.py`, and `a_wait_outlasts_a_slow_failover_whenever_that_begins` and `a_node_that_is_cut_off_sends_its_waiters_elsewhere` in the simulator.

**Cost.** None.
