# new_answer_gets_old_results: a new answer was given what tasks had done for the old one

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the fix of [no_after_an_error_is_taken_for_yes](no_after_an_error_is_taken_for_yes.md), which caused it. It was never released.

**How it showed.** Told to pay A and B, a node paid A in a task, and B raised. Told to pay only B, it got A's receipt for B. A subgraph paid the first answer's payee while the thread recorded the second's. Both savers did so.

**Cause.** LangGraph names tasks and subgraphs by the order of their calls, and only the answer was replaced.

**Fix.** A task that fails after an answer saves a note of whether it has called a task or a graph. Another answer replaces the first only if every note says that it has not. Otherwise the run is `Rejected` with `ANSWER_IN_USE`, and the first answer stands.
To discard those results would pay A again if the new answer had it too.

**Test.** `test_another_answer_is_refused_if_calls_have_acted_on_the_first`, and its twin in `commands.test.ts`.

**Cost.** One more save at such a failure. The refusal is needless if all the calls came before the question, or if there is no note, as after an earlier release's failure. The refused `Command`'s update may be saved, as that of any run that fails.

**A lead that nobody followed.** By reading, a different answer after a worker's death can get the old results in the same way, as under LangGraph's own savers. A death leaves no note, and nothing refuses that answer.
