# tool_starts_after_cancel: a tool started after its run had been cancelled

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** `ainvoke` was cancelled while a plain `def` node was at work. The node then invoked a tool, which ran. JavaScript did the same after an abort.

**Cause.** The gate let every tool through once the run was over, for the sake of queues, which keep the context of the node that began them.

**First fix.** After its run, an attempt that was given up stopped only the tools that its own code might be calling. Work that it had detached on the event loop could still start one, since that looks like a shared queue's job: the task, its context and its call are the same.

**Fix.** The gate refuses every tool in a cancelled attempt's context. A job that passes its own node's config is told apart, as the READMEs already asked.

**Test.** `test_work_that_a_cancelled_node_detached_starts_no_tool`, and `test_a_queue_that_a_cancelled_node_began_serves_jobs_that_bring_their_config`.

**Cost.** A queue that a cancelled node began refuses the jobs that pass no config, for as long as it lives.
