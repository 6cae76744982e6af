# js_queued_subgraph_conflict: a subgraph that waited in a queue conflicted with its parent

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** One run, whose node called a subgraph through a shared queue, threw `Conflict`.

**Cause.** The subgraph looked for its parent in the asynchronous context, which was the previous job's.

**Fix.** The saver now [waits in LangGraph's loop](../langgraph-js-loop.md), and finds a run by its config.

**Test.** `tests/repro/js_queued_subgraph_conflict.py`.

**Cost.** None.
