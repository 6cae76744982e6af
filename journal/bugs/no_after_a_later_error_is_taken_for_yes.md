# no_after_a_later_error_is_taken_for_yes: a "no" to a question that a task or a subgraph has left is dropped

**Status:** open. **Kind:** wrong answer. **Found by** a tester of the savers' last fixes.

**How it showed.** A subgraph asked "Pay?" in one node, was told "yes", and raised in the next. The thread showed "Pay?" again, took a "no" with no error, and paid. So too if a task asked and its caller raised.
Both savers do so, as earlier releases and LangGraph's own savers do.

**Cause.** The root's task keeps its question beside its error, but has no answers of its own, so [the check of a new answer](no_after_an_error_is_taken_for_yes.md) passes over it. The task that took the answer has ended.

**Test.** `test_a_no_to_a_question_that_a_subgraph_has_left_pays_nothing` is expected to fail, as is its twin in `commands.test.ts`.

**What is left.** No fix has been tried, for lack of time. The answer should be refused, or the question no longer shown. Until then, after an error give the run up with an edit, and do not answer again.
