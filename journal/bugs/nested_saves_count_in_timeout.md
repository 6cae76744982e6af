# nested_saves_count_in_timeout: a stall timed out the node that called a task or a subgraph

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** A node with a `timeout` and a retry policy called two tasks. The first one's save stalled, the node timed out, and its retry ran that task again.

**Cause.** The waits for those saves lie inside the caller's attempt.

**Fix.** An attempt's clock stands still while a task or a subgraph of its own waits for the saver. In Python, LangGraph's two watchdogs sleep by that clock.
LangGraph.js's timer cannot be reached, so the guard keeps the run timeout itself, and hands it back when it is over. For an idle timeout, a wait there counts as progress.

A clock for the whole run would have been simpler, but a busy neighbour's saves would keep a hung node from timing out.

**Test.** `test_a_stalled_save_does_not_time_out_the_node_that_waits_for_it`, and its twin in `attempts.test.ts`.

**Cost.** A node can outlast its timeout by the time of those saves, each of which has the client's deadline. Python wraps three more of LangGraph's private functions.

**Second fix.** A Python graph that a node calls with a wholly new config now stops that node's clock too, which it finds by its context. `test_nor_do_the_saves_of_a_graph_with_a_new_config_time_a_node_out` failed before.
A queue that a node began has that context as well, so its saves can lengthen that node's timeout.

**A third fix, which was undone.** Commit `9fc1c4c1` gave a step a clock too, which stood still while any of its tasks or subgraphs waited for the saver, and a graph's step timeout went by that.
[A busy step then never timed out](busy_step_never_times_out.md), which is worse.
A clock for each task of the step was ruled out by reading: a task that had queued behind a stalled one would have counted that stall.

**Fourth fix.** A step has that clock again, with a bound: it is excused its longest wait, which the client's deadline bounds, and 10 s of others.
A flat bound of one deadline would have let a busy step with a timeout of 1 s run for a minute. The longest wait alone would not cover two stalls.
`test_a_stalled_save_does_not_count_in_a_steps_timeout` and `test_so_does_one_whose_tasks_are_always_waiting_for_a_save` now both pass.
