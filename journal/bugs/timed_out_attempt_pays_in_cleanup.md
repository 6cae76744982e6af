# timed_out_attempt_pays_in_cleanup: an attempt that had timed out started a tool beside its retry

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A Python node timed out and awaited in a `finally`. Its thread then paid, and so did the retry. The same race failed a test in 28 of 60 runs on a busy machine.

**Cause.** An attempt counted as given up only once `CancelledError` had come out of it. LangGraph retries without waiting for that.

**Fix.** It is given up from the moment that its asyncio task is asked to cancel. The node's own code has a task of its own, so its `asyncio.timeout` does not count. TypeScript reads a signal, and had no such window.

**Test.** `test_langgraph_attempts.py`, with a node that unwinds slowly. In both languages these tests now hold the clock that timeouts read, and move it themselves. They used to need a node to finish within a second.

**Cost.** A cancelled node's `finally` can call no LangChain tool. Its caller still gets `CancelledError`.
