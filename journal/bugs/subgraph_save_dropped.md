# subgraph_save_dropped: a LangGraph run returned, though its subgraph had failed to save

**Status:** fixed; open for a node that has an `error_handler`. **Kind:** lost data.

**How it showed.** Two workers answered the first of a subgraph's two questions. Both were shown the second, and only one answer was stored. The other's save had been refused with `Conflict`. Any other error of a save did the same,
at a breakpoint too, and when a subgraph sent its parent a `Command`. `durability="sync"` did not help at an `interrupt_after`, which stops the subgraph before LangGraph waits for the save.

**Cause.** LangGraph raises the error of a background save only if no exception is on its way, and a subgraph stops by raising one.

**Fix.** Importing `roost.langgraph` wraps the exits of LangGraph's two executors. If the exception is only such a signal, and a task has failed with one of Roost's errors, that error is raised instead.
So the subgraph's node fails just as it does when the subgraph runs to its end.

**Test.** `test_a_run_whose_subgraph_could_not_save_its_answer_does_not_show_the_next_question`, `test_a_run_whose_subgraph_could_not_save_does_not_stop_quietly_at_its_breakpoint`
and `test_no_way_out_of_a_nested_subgraph_drops_the_error_of_its_last_save`. Each fails without the fix.

**Cost.** The package depends on a private module of LangGraph's, and warns as it is imported if that has gone.

**What failed.** The first fix remembered the error in the saver, and raised it when the root stored the interrupt. But at a breakpoint the root stores nothing, and need not call the saver again.
By reading, a saver cannot add a callback to a run that has begun either.

**Attacked.** Two faults were found, and mended. A state that could not be serialized was still dropped in silence, since that is no error of Roost's. The saver now marks whatever error a save raises, and the wrappers go by the mark
(`test_nor_the_error_of_a_state_that_cannot_be_serialized`). And the fix had let a node's `retry_policy` take the `Conflict`. LangGraph then begins the subgraph again in another namespace, so the loser was shown
the first question while the second was stored. A failed save is now never retried by a node, which costs a third wrapper (the first test above, with a policy). Both tests failed before.
Also run: `ainvoke`, an `error_handler`, tasks that raise Roost's errors and catch them, and the saver in memory in the same process. The tests of subgraphs pass on LangGraph 1.3.1, 1.3.3, 1.3.5 and 1.3.6.

**What is left.** A node's `error_handler` is given the error of its subgraph's save, as it is when the subgraph runs to its end. Unless it raises that again, the run goes on.
`test_no_error_handler_takes_the_error_of_a_subgraphs_save` is expected to fail. No fix has been tried.
