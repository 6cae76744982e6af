# tool_runs_twice: a worker that resumes runs the node that another is still in

**Status:** open; no saver can fix it. **Kind:** wrong answer. **Found by** the developer of [the waits](../langgraph-waits.md).

**How it showed.** One worker was in a node that pays. A second called `invoke(None)`, and paid too. Only then did one get `Conflict`.

**Why no fix is possible.** Take two histories. In one, the first worker has died just before its tool's effect. In the other it is paused at that same point, for longer than any wait.
The database and the second worker see the same in both. If the second never runs the node, the first history's thread is stuck for good. If it does, the tool runs twice in the second, since no check of ours lies between the pause and the effect.
Only the service that the tool calls can refuse the repeat.

A lease would make it rarer, for a worker that is slow and not paused. It would delay every recovery, and cost a write every few seconds for each running node, which is the load that Roost's own leases avoid. It was not built.

**An attempt at two living workers.** A prototype in Python needed no lease. A worker in a node waits on its thread with `wait_for_change`. One that wants to resume writes a ping, and goes on only if that is not answered in 2 s. One run of each case, with two processes:

| the first worker | payments | the second's delay |
|---|---|---|
| waits for its tool | 1 | 0.06 s |
| is in a native call that holds the interpreter | 2 | 2.05 s |
| is paused | 2 | 2.04 s |
| is dead | 1 | 2.04 s |

So it does not close the case even for a worker that is alive and running, and tools would still have to be idempotent. It delays every resumption after a death, and holds a request open for each running node. It was not kept.

**What holds.** Of workers that resume from the same state, only one starts a node. That is now so under `"async"` and `"exit"` too. Every run of one node has the same task id, which serves the tool as an idempotency key.

**Test.** `test_a_worker_that_resumes_does_not_run_the_node_that_another_is_in` is expected to fail. `test_both_runs_of_such_a_node_have_one_task_id` passes. `attempts.test.ts` has the same two.
