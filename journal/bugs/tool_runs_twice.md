# tool_runs_twice: a worker that resumes runs the node that another is still in

**Status:** fixed for a worker that can reach the fleet, with a proof for the rest. **Kind:** wrong answer. **Found by** the developer of [the waits](../langgraph-waits.md).

**How it showed.** One worker was in a node that pays. A second called `invoke(None)`, and paid too. Only then did one get `Conflict`.

A double click was enough. A new message in place of the second click hid the running tool's result.

**Fix.** [A run holds its thread's lease](../one-row-for-a-command.md#the-lease), and a second is refused before any node starts. A worker that may have lost its lease renews it before it starts a node or a tool.

**Test.** `test_langgraph_runners.py` clicks twice, and kills and pauses real workers. `test_a_worker_that_resumes_does_not_run_the_node_that_another_is_in` was expected to fail before.

**Cost.** After a worker's death its thread refuses runs until the lease lapses, by default for 30 s.

**What was tried before.** A prototype had a worker in a node answer a rival's ping within 2 s. It paid twice when a native call held the interpreter for that long. The lease is renewed from a thread, and survives 20 s of that.

## What is left, and why

A tool can run twice if its run is resumed after its worker died, was cancelled, or lost the fleet for longer than the lease, between the tool's start and the save of its result.
A sibling's error no longer cancels a node, in either language: `test_a_siblings_error_neither_frees_the_thread_nor_drops_a_nodes_work`.
After a cancellation or a timeout the lease is kept while a tool goes on in its thread. The saver cannot see a thread that an async node has begun itself, so a resume can run beside that.

The proof assumes that the tool's effect is outside Roost, and that its service takes no key and answers no query. It allows any protocol in the saver.
Let *m* be the last message that the worker sends to Roost before the effect, and take three histories that agree up to *m*:

1. The worker dies after *m*, before the effect.
2. It has the effect, and dies before it sends another message.
3. It has passed its last check, and is paused just before the effect for longer than anybody waits.

Roost has had the same messages in all three. So a second worker, which learns of the first only through Roost, must do the same in each.
If it ever runs the tool, the effect happens twice in 2, and in 3 once the pause ends. If it never does, the effect never happens in 1.
More messages only move *m*, since no message can be atomic with the effect. A cancelled call is like 1 or 2: its request may or may not have left.

So the saver can only choose who decides. The lease that was never released is the record that nodes have started. `status` says `"died"`, and any `Command` is refused with `WORKER_DIED`, since it may be a second click or a queue's retry.
A resume with no input is the caller's consent, which it gives once it has looked at the service: `test_only_a_resume_with_no_input_runs_a_dead_workers_tool_again`. A caller that cancels a run knows that it has, and is asked nothing.
A fence keeps the worker of history 3 from saving. Every run of the node has the same task id, which serves as an idempotency key for a service that takes one.
