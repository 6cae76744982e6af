# cancelled_task_fails_its_save: a run that timed out raised `RuntimeError` in place of `TimeoutError`

**Status:** fixed. **Kind:** wrong error. **Found by** a developer, with a tester's script.

**How it showed.** In Python, a step whose nodes kept calling tasks met its timeout, and the run raised "deque mutated during iteration". With `0629eded` and frequent thread switches, that was 5 of 121 runs.

**Cause.** The saver is given a task's own deque of writes, and went through it in a worker thread while LangGraph added to it.

**Fix.** The saver copies the writes first.

**Test.** `test_writes_that_grow_while_they_are_serialized_are_saved`.
