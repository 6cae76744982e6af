# js_parallel_subgraphs_conflict: two subgraphs of one run conflicted

**Status:** fixed. **Kind:** broken promise (N69). **Found by** an independent tester.

**How it showed.** Two subgraphs with a saver ran side by side, under a graph with none, and threw `Conflict`.

**Cause.** The root had made no read, so each subgraph began a writer of its own.

**Fix.** The saver now [waits in LangGraph's loop](../langgraph-js-loop.md), and finds a run by its config. Every root graph begins a run, whether or not it has a saver.

**Test.** `tests/repro/js_parallel_subgraphs_conflict.py`.

**Cost.** None.
