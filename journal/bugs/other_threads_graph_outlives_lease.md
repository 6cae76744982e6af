# other_threads_graph_outlives_lease: a replaced worker went on with a sub-agent that had another thread

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** A LangGraph node called a graph with its own config and another thread id. Its worker was paused past its lease, and another finished the run. The first woke, and started that graph's next node, which paid.

**Cause.** Such a graph is a run of its own, and its nodes and tools confirmed only that run's lease.

**Fix.** In both savers, a node, a task or a tool starts only if its worker is still the runner of every run around it that has not ended.

**Test.** `tests/repro/other_threads_graph_outlives_lease.py`, and `js_unsaved_subgraph_outlives_lease.py` with `thread`.

**Cost.** Such a graph also stops if its caller's run fails in another way, as any subgraph does. In Python, one that is not passed its node's config has no caller, and goes on.
