# update_hides_last_answer: after an update with no answer, the last answer's repeat counted as a new one

**Status:** fixed in part. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In both LangGraph savers, a "yes" with an update was taken, and a later node failed. A `Command` with only an update was sent, and the node failed again. The first `Command` was then sent again: it approved a question that nobody had seen, and its update was stored twice. `aa27ec44` does that too.

**Cause.** A plain answer is a repeat if it equals the turn's last one. In Python the search for that ended at the latest row, though the row had no answer. [An earlier fix](corrected_answer_counts_twice.md) covered only a row with a plain repeat.
In JavaScript it ended at the latest input, and LangGraph.js saves such an update as an input.

**Fix.** The search passes over a row that has only an update, and in JavaScript over the input that this has made amid a turn. A repeat's update is compared with those of all the earlier copies of its answer.

**What is left.** The update counts twice in two cases. Each has a fix that has not been tried:

- In Python, if the second update's step has finished and the thread is then pruned. The "yes" then counts as new too. [A prune](prune_forgets_answers.md) keeps only the last step that had rows, and chooses that in SQL, which cannot read them. It would have to go back to the last answer.
- In JavaScript, if the answered node itself failed. The second update begins its step again, and its question gets a new id. The search for a twin before an edit would have to pass that input too, without taking an update that had no answer for a twin.

**Test.** `tests/repro/update_hides_last_answer.py`, also with `--js`; `test_an_update_hides_no_answer_from_its_repeat`, whose "step prune" is expected to fail; and `repeats.test.ts`, with one known bug.

**Cost.** In JavaScript, a plain answer that finds no open question may take two more reads. In Python, a turn that a `Command` has begun with no input still knows the last answer of the turn before, so an equal one after an error leaves its question open.
