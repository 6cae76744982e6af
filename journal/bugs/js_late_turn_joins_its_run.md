# js_late_turn_joins_its_run: a turn that a node's promise began after its run joined that run

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** A node left a promise that took another turn later. If the thread had changed meanwhile, that threw a bare `RunFailed`.

**Cause.** The promise kept the node's context, so LangGraph.js ran the turn as that node's subgraph.

**Fix.** A call leaves that context if the node and its run have ended, the graph has a saver of its own, and the caller names a thread without passing the node's config.

**Test.** "a turn that a node leaves for after its run is a run of its own", in `attempts.test.ts`.

**Cost.** The saver also wraps `stream`.
