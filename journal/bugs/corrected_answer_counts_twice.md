# corrected_answer_counts_twice: an answer that came again with a correction counted twice

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In Python, a "yes" was taken and a later node failed. The "yes" was sent with a correcting update, the node failed again, and so it was sent once more. The update was stored twice, and the "yes" approved a question that nobody had seen.

**Cause.** The second `Command` left a row with no answer of its own. Any row in a step hid the turn's last answer.

**Fix.** Such a row stands for that answer, in both savers also behind an edit.

**Test.** `test_an_answer_that_comes_again_with_a_correction_counts_once_too`, and "nor does one that came again with a correction" in `repeats.test.ts`.

**Cost.** None.
