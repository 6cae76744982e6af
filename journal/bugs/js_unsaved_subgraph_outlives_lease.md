# js_unsaved_subgraph_outlives_lease: a replaced worker went on with a subgraph that is never saved

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** A LangGraph.js worker was paused past its lease, inside a subgraph with `checkpointer: false`, and another finished the run. The first woke, and started the subgraph's next node.

**Cause.** The nodes of such a subgraph asked only whether the run had failed. The renewal that would fail it had not been answered yet.

**Fix.** That of [other_threads_graph_outlives_lease](other_threads_graph_outlives_lease.md).

**Test.** `tests/repro/js_unsaved_subgraph_outlives_lease.py`.

**Cost.** None: a lease is confirmed by a request only once it may have lapsed.
