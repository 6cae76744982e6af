# breakpoint_answer_used_twice: one answer at a breakpoint approved two questions

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** "yes" was sent to a thread at a breakpoint, and a subgraph's first question took it. The next node failed, and `invoke(None)` gave it to the second question too.

**Cause.** An answer that named no question stayed open in every later run.

**Fix.** The question that takes an open answer is added to the stored answer, and that is saved before anything else of the run. So either nothing after that question is saved, and a later run comes to it first, or the answer is bound. Both savers do so.
Never to reuse an open answer would be simpler, but a death in the node would then lose an approval that had been acted on.

**Test.** `test_an_open_answer_goes_to_one_question_across_a_death`.

**Cost.** One more commit in a row when an open answer is taken. One that an earlier release stored and used is still open.
