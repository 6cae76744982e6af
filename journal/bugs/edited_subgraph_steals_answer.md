# edited_subgraph_steals_answer: an edited subgraph took the answer to its neighbour's question

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** A thread showed only "Pay 5?", and the "yes" paid 9000 in a parallel subgraph that had been edited at a breakpoint. Both savers did so, in `f8073616` too.

**Cause.** A new answer was open to any edited subgraph, even if another task had asked the question. It is another form of [edited_subgraph_takes_old_yes](edited_subgraph_takes_old_yes.md).

**Fix.** If some of a step's tasks have asked the answered question, the answer is opened only beneath those.

**Test.** `test_an_edited_subgraph_takes_no_answer_to_its_neighbours_question`, and its twin in TypeScript.
