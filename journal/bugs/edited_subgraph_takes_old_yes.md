# edited_subgraph_takes_old_yes: after an edit, a subgraph gave an earlier answer to its next question

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A subgraph got "yes" for "Pay 5?", and asked "Pay 9000?". It was edited, and `invoke(None)` paid 9000. Both savers did so.

**Cause.** An edited or replayed subgraph asks under new ids, so it was allowed any plain answer, even a stored one.

**Fix.** Only an answer that the run has brought is opened to such a subgraph. It is stored as open until [a question takes it](breakpoint_answer_used_twice.md).

**Test.** `test_an_open_answer_goes_to_one_question_across_a_death`, and its twin in `commands.test.ts`.

**Cost.** Two more commits for a plain answer to such a subgraph.

**Another form,** edited_subgraph_steals_answer, was found by a tester. A subgraph that was edited at a breakpoint took the new answer to a parallel node's question.
If some of a step's tasks have asked the answered question, the answer is now opened only beneath those. `test_an_edited_subgraph_takes_no_answer_to_its_neighbours_question` and its twin show it.
