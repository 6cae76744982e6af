# closed_events_drop_saves: closing a stream of LangGraph events neither waited for its last saves nor raised their failure

**Status:** fixed. **Kind:** lost data. **Found by** a tester of the clients and connectors, in an attack on [an earlier fix](subgraph_save_dropped.md).

**How it showed.** A worker answered the first of two questions through `astream_events`, was shown the second, and closed the stream. With a save of 300 ms, its next answer went to the first question.
If another worker had overtaken it, the close raised nothing.

**Cause.** That close cancels the task that drives the run. If the run is already waiting for its saves, it is that wait which is cancelled. And a cancelled run's failure was not looked at.
Version 3 of those streams closes the run instead, and drops whatever that raises.

**Fix.** However an async run ends, it waits until no save is under way and none has begun for fifty turns of the event loop, and then raises their failure if there is one. So does `abort` on a stream of version 3.

**Test.** `test_closing_a_stream_of_events_waits_for_its_saves_and_raises_their_failure`, in `clients/python/tests/test_langgraph_failures.py`.

**Cost.** Every async run ends with those fifty turns. Beside a task that blocks the loop for 5 ms in each, a run of one node took 0.41 s in place of 0.13.
A cancellation waits for saves, as LangGraph's own does at any other moment; a second one ends that wait. Two more of LangGraph's methods are wrapped.
A subclass of the saver that waited for something of its own before it passed a save on was not waited for.

**Second fix.** [The run's loop](../langgraph-waits.md) now notes each save as LangGraph submits it, and waits for exactly those. That covers a subclass, and the fifty turns are gone.
`test_closing_a_stream_of_events_waits_for_a_save_that_a_subclass_holds_back` was an expected failure, and passes.

**What failed.** Waiting only if the root was cancelled. The attack on that closed a stream at a subgraph's question, which cancels only the subgraph: `test_closing_a_stream_waits_for_the_saves_of_its_subgraphs`.
So does a parallel node that raises. With [the new marks](refused_command_applies.md), the subgraph's late save and the same worker's retry then refused each other.
And closing `astream_log` never reached its run, which went on in the background. For a graph with this saver, that close now reads the log to its end.
