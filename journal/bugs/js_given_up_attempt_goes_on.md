# js_given_up_attempt_goes_on: an attempt that had timed out went on to pay

**Status:** fixed for a nested entrypoint; open for what a task calls. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** A node with a `timeout` called two steps, and the bucket stalled for 3 s on the first one's save.

**Cause.** The guard checked only the innermost signal. And LangGraph gives a task no signal, so all that a task calls loses the attempt's.

**Fix.** A result is handed over only if no enclosing attempt has been given up. Passing the caller's signal into a task has not been tried.

**Test.** The script of this name, which is expected to fail.
