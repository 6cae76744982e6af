# timeout_drops_approval: a timeout erased an approval that had been acted on

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A node took an answer by id, paid, and passed its timeout. The thread asked again.

**Cause.** An error with no answer among the task's writes was taken for an answer that was not valid. But LangGraph clears those writes at a timeout and before each attempt.

**Fix.** Only LangGraph's own error for an answer that is not valid drops it.

**Test.** `tests/repro/timeout_drops_approval.py`. `guards.test.ts` has the same in TypeScript.

**Cost.** None.
