# js_task_takes_answer_for_unshown_question: a task's question, which nobody had seen, took a plain answer

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A task asked twice, and its worker was killed while the second question was being saved. The thread still showed the first, and a "yes" to that approved the second.

**Cause.** A task saves its question before its node does. The answer was bound to both, though `getState` shows only the node's.

**Fix.** The answer is bound before the first step, when the step's nodes are known, and only to their questions. The tester could not show the bug in Python.

**Test.** "a task's question that the thread does not show yet takes no answer", in `commands.test.ts`.

**Cost.** None.
