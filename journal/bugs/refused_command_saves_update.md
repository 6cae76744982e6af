# refused_command_saves_update: on an older thread, a refused `Command` keeps its update

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** Both savers refused the answer, and the thread had the update.

**Cause.** That release's note names a task and not a question, so the conflict shows only when the task is prepared. In a subgraph that is after the `Command`'s save.

**Fix.** The transaction that saves a new update with an answer fails if an unfinished step, in any subgraph, has such a note. The run gets `UPDATE_IN_DOUBT`, and saves nothing. The answer alone, or the first `Command` again, goes on as before.

**Test.** `test_another_answer_saves_no_update`, and "an answer that contradicts one of aa27ec44 saves no update".

**Cost.** It also refuses an update with the answer to a later question of that step. To tell the two apart takes the task's namespace, which is not stored.
