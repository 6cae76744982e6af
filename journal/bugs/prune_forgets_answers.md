# prune_forgets_answers: a prune dropped what tells a late `Command` from a new one

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In Python, after `prune`, the copy of an answer by id passed a breakpoint. A plain answer that was sent again after an error counted its update twice, and approved a question that nobody had been shown.

**Cause.** A `Command`'s row lies with the checkpoint that it was sent to, and a prune deleted those.

**Fix.** A prune keeps the rows of the turn's steps [back to its last answer](update_hides_last_answer.md), and the questions that an edit has just begun again. They are stored under the id of the oldest checkpoint's parent and a tilde. Under that id itself they broke a read of the pruned checkpoint.
The copy of an older answer by id is now [a late answer](late_answer_passes_breakpoint.md).

**Test.** `test_langgraph_late_answers.py`.

**Cost.** One more query in a prune's first request. The last answer outlasts a prune, until a prune in a later turn.
