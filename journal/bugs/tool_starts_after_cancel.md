# tool_starts_after_cancel: a tool started after its run had been cancelled

**Status:** fixed in part. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** `ainvoke` was cancelled while a plain `def` node was at work. The node then invoked a tool, which ran. JavaScript did the same after an abort.

**Cause.** The gate let every tool through once the run was over, for the sake of queues, which keep the context of the node that began them.

**Fix.** After its run, an attempt that was given up still stops the tools that its own code may be calling. In TypeScript that is until the node's function has ended. In Python it is until the coroutine has, and always in threads. To stop all of them would let one cancellation break a shared queue for good.

**Test.** `test_langgraph_attempts.py` and `attempts.test.ts`, for the tool and for the queue.

**Cost.** A queue's job that passes no config is refused if it cannot be told from that code. In Python that is a tool which runs in a thread, for a queue that the cancelled attempt began. It gets `GivenUp`; passing its own node's config mends that. Work that a node detached on the event loop can still start a tool once the node and its run have ended.

**What is left.** Such work and a shared queue are both a task that the cancelled node began, and that calls a tool with no config. `test_work_that_a_cancelled_node_detached_starts_no_tool` is expected to fail, as is its twin in `attempts.test.ts`.

**An attempt at the rest.** In Python, the gate was made to refuse every tool in a cancelled attempt's context. The expected failure then passed, and `test_a_queue_that_a_cancelled_node_began_serves_other_runs` failed: one cancellation broke the queue for every later run.

**Why no gate can do both.** In one history the task wakes and pays for the cancelled node. In the other it wakes and pays for a job that a live run has put in a queue. The task, its context and its call are the same, and only the program's own data says whose work it is.
A job that passes its node's config is told apart.
