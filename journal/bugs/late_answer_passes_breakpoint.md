# late_answer_passes_breakpoint: the answer to a question that the thread had left passed a breakpoint

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In Python a question was left unanswered, and a new turn stopped at the breakpoint before "pay". Then a "no" to the old question came by its id, and the graph paid.

**Cause.** Only the copy of a stored answer was kept from passing a breakpoint.

**Fix.** So is an answer by id that names no question of its step. If that step has asked nothing, the answer is not stored either.

**Test.** `test_an_answer_to_a_question_that_was_left_passes_no_breakpoint` and `test_nor_one_that_an_edit_has_led_to`.

**Cost.** None.
