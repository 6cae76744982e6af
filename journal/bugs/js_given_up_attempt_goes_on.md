# js_given_up_attempt_goes_on: an attempt that had timed out went on to pay

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** A node with a `timeout` called two steps, and the bucket stalled for 3 s on the first one's save.

**Cause.** The guard checked only the innermost signal. And LangGraph gives a task no signal, so all that a task calls loses the attempt's.

**Fix.** Each attempt knows the one that it runs inside, through tasks and subgraphs, and no node, task or tool starts if any of those has been given up. Python had the same fault in threads, which a cancellation does not stop, and has the same rule.
The error that ends such a task does not fail the step, so the retry can succeed. Another task's error gives no attempt up, or a node could not call a task to make up for it.

**Test.** The script of this name; `attempts.test.ts` and `test_langgraph_attempts.py`.

**Cost.** A node that was cancelled can call no LangChain tool in its clean-up. Plain functions still run.
