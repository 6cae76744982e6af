# no_after_an_error_is_taken_for_yes: after a node's error, another answer to its question was dropped

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A node was told "yes" to "Pay?", and its payment raised. The thread showed "Pay?" again, the user said "no", and the node paid. Both savers did so, as LangGraph's own do. After a death at that place the "no" counted.

**Cause.** LangGraph saves a task's answers with its error, and reads those first.

**Fix.** If a task has failed and still shows the question of its last answer, a different answer to that takes its place. The old one is removed from the thread before the node starts.

**Test.** `test_another_answer_after_an_error_counts`, and its twin in `commands.test.ts`: a node, a task and a subgraph, plainly and by id, with and without a death.

**Cost.** One more save in such a run. A program that sent any answer just to try the node again now changes the answer: it should send no input, or the same answer.

**Attacked.** A node that has called a task or a subgraph [now refuses the new answer](new_answer_gets_old_results.md).
