# prune_at_breakpoint_forgets_command: after an edit at a breakpoint and a prune, a copy stored its update again

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In Python, an answer by id with an update led to a breakpoint. The state was edited, and the thread was pruned. The copy of that answer then stored its update a second time.

**Cause.** A breakpoint leaves a row too, so that is the one which [a prune keeps](prune_forgets_answers.md). And after any edit, an answer to an unknown question could bring an update.

**Fix.** It can only if the edit has begun a question again. Otherwise it gets `THREAD_CHANGED`, as it does with no edit. To keep all of a turn's rows would keep every answer of an agent whose turn never ends.

**Test.** `test_a_copy_that_a_prune_has_made_unknown_brings_no_update_after_an_edit`.

**Cost.** Such a copy is refused, where it would be ignored with no prune.
