# keyed_write_dropped_unclosed: a keyed write that left its stream open was dropped when its client hung up

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** A cursor of 2 s, retried every 0.5 s, never applied.

**Cause.** Any request that could leave a transaction open was dropped, lest that hold up other writers.

**Fix.** Every keyed request that has begun runs on. If it then has left a new transaction open and committed nothing, and neither its client nor a repeat waits for it, that transaction is rolled back at once.

**Test.** `tests/repro/keyed_write_dropped_unclosed.py`, and `a_keyed_write_that_leaves_its_stream_open_runs_on_when_its_client_has_gone` and `a_keyed_begin_whose_client_has_gone_holds_up_no_writer` in the simulator.

**Cost.** Such a request uses its CPU although its client has gone, as one that closes its stream does.
