# stale_note_gives_old_results: the note of an earlier failure let a new answer take the old answer's results

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the fix of [new_answer_gets_old_results](new_answer_gets_old_results.md). It was never released.

**How it showed.** Told to pay A and B, a node raised before its first task. Tried again, it paid A, and its worker died or it timed out. Told to pay only B, it got A's receipt for B. Both savers did so.

**Cause.** The first failure's note, which says that the task has called nothing, outlived a run that ended with no note.

**Fix.** That note is retracted, durably, before the task starts again. A later failure saves it only if the run found it standing, or was the first to have an answer to that question. So one run that leaves no note, in any order, makes another answer `ANSWER_IN_USE`.

**Test.** `test_another_answer_is_refused_if_a_run_with_the_first_has_left_no_note`, and its twin in `commands.test.ts`.

**Cost.** One more save when such a task starts again. The refusal is needless if the run without a note had called nothing, as when its answer was not valid.
