# js_stall_multiplies_node: a stall made a node with a timeout run three times

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** The bucket stalled for 3 s. Three attempts waited behind one save, and then all ran.

**Cause.** The wait was in a callback, inside the timed attempt.

**Fix.** The saver now [waits in LangGraph's loop](../langgraph-js-loop.md), and finds a run by its config. The wait comes before the step's timeouts begin. Where an attempt must wait itself, for a task, a subgraph or as an error handler, it goes no further if it has been given up.

**Test.** `tests/repro/js_stall_multiplies_node.py`. In `guards.test.ts`, "a subgraph that times out in a stall starts no node in that attempt", which failed after the first fix: LangGraph gives a subgraph no signal unless the node passes its config.

**Cost.** A node that has begun, and calls a task or a subgraph, still has their saves counted against its timeout. If that passes, its retry policy runs it again, as after any slow call. LangGraph's timer cannot be paused.
