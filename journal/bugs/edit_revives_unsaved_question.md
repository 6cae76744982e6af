# edit_revives_unsaved_question: after an edit or a prune, an answer went to a dead run's question

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A turn under `durability="exit"` died between its subgraph's save and the root's. The thread showed "Pay 5?", but after an `update_state` or a prune, "yes" paid the dead run's 9000.

**Cause.** A checkpoint counted as an orphan only while its root's id was the greatest. And a prune kept the orphan, and dropped the real question.

**Fix.** A subgraph now [starts only once its root is saved](chosen_durability_runs_ahead.md), so no new orphan arises. For those of earlier releases, the saver asks whether the root exists.
A prune keeps the real question, and enough unlisted checkpoints of the root to tell a missing one from a pruned one.

**Test.** `test_an_answer_goes_to_the_question_shown_though_a_dead_runs_subgraph_saved_another`, and its twin in `guards.test.ts`.

**Cost.** A prune makes one more read for each subgraph's namespace.
