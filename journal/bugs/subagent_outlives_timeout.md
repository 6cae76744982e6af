# subagent_outlives_timeout: a subgraph under its own thread id went on after its caller had timed out

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** After the run had raised `NodeTimeoutError`, the subgraph started its next node, which paid.

**Cause.** A graph of another thread is a run of its own, and so was given no calling attempt.

**Fix.** It now has that attempt. TypeScript finds attempts in the asynchronous context too, so there it takes only one whose code is still at work. A Python graph with a wholly new config is no subgraph, and goes on.

**Test.** `test_langgraph_attempts.py` and `attempts.test.ts`.

**Cost.** None. Its saves now also stay out of its caller's timeout.
