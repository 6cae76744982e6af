# no_after_a_later_error_is_taken_for_yes: a "no" to a question that a task or a subgraph has left is dropped

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' last fixes.

**How it showed.** A subgraph asked "Pay?" in one node, was told "yes", and raised in the next. The thread showed "Pay?" again, took a "no" with no error, and paid. So too if a task asked and its caller raised.
Both savers do so, as earlier releases and LangGraph's own savers do.

**Cause.** The root's task keeps its question beside its error, but has no answers of its own, so [the check of a new answer](no_after_an_error_is_taken_for_yes.md) passes over it. The task that took the answer has ended.

**Fix.** With [one row for a Command](../one-row-for-a-command.md), an answered question is no longer shown, and another answer is refused with nothing saved.

**Test.** `test_a_no_to_a_question_that_a_subgraph_has_left_pays_nothing`, and its twin in `commands.test.ts`.

**Cost.** Another answer no longer replaces the first after a node's error. An edit begins the step again.
