# subgraph_save_dropped: a LangGraph run returned, though its subgraph had failed to save

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [pending_writes_lost](pending_writes_lost.md).

**How it showed.** Two workers answered the first of a subgraph's two questions. Both were shown the second, and only one answer was stored. The other's save had been refused with `Conflict`. Any other error of a save did the same,
at a breakpoint too, and when a subgraph sent its parent a `Command`. If the node had an `error_handler`, or caught the error itself, the loser went on and hid the winner's answer.
If it had a `retry_policy`, a subgraph that had failed to save or to read was begun again in another namespace, so an answer could go to another question. A stream that was closed at its interrupt dropped the error too.

**Cause.** LangGraph raises the error of a background save only if no exception is on its way, and a subgraph stops by raising one. Otherwise it treats a subgraph's failure to save as its node's own.

**Fix.** The saver's first error in a run fails that run (`_run.py`). The saver serves it no more, and it raises the error in place of its next output or its end.
To know the run, importing `roost.langgraph` wraps a graph's `stream` and `astream`, which put a note in the config that subgraphs inherit. A subgraph passes the failure up as LangGraph passes an interrupt, so nothing retries or handles it.
If a version of LangGraph ran a graph by another way, the saver would miss the note and refuse to save.

**Test.** In `test_langgraph_failures.py`: `test_a_run_whose_subgraph_could_not_save_its_answer_does_not_show_the_next_question` and those that follow it, down to `test_a_run_that_nothing_watches_is_refused`.
Each fails without the fix, but for `test_a_node_may_handle_the_failure_of_a_graph_that_has_a_thread_of_its_own`, which guards that use. They pass on LangGraph 1.3.1 to 1.3.6, which is all that the extra allows so far.

**Cost.** Two public methods of every graph are wrapped. After a failed save, the results of the run's other tasks are not stored either, so those run again on resuming.

**What failed.** The first fix remembered the error in the saver, and raised it when the root stored the interrupt. But at a breakpoint the root stores nothing, and need not call the saver again.
The second wrapped three private functions of LangGraph's, to raise the error in the subgraph's node and keep it from a retry. A handler could still take it, and if those functions had gone there was only a warning.
Nothing that LangGraph gives a saver names the run: its `RunControl` can be shared by many, and the root's checkpoint changes without a save under `durability="exit"`.

**Attacked.** The attack on the second fix found that the error of a state that could not be serialized was dropped, and that a retry took a `Conflict`. Their tests hold for this one.

The attack on this one found two harms to graphs of any saver, and both are mended, with tests that failed. A call with no config raised `KeyError` in place of LangGraph's explanation.
And an `astream` that was left open logged a `RuntimeError` as its event loop ended, which closed our generator and LangGraph's at once.
Also run: nodes that call another thread's graph with four kinds of config, under a root with this saver, another or none; 60 runs on one saver, of which six failed; streams that were dropped early;
and some 2,400 of LangGraph's own tests on this saver. The only one that the fix made fail asks which line a deprecation warning names: it is now ours, so Python hides it by default.
A node that passes its whole config on with another `thread_id` makes a subgraph of that graph, so its failure fails the run.
