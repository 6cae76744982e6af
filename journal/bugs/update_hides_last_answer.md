# update_hides_last_answer: after an update with no answer, the last answer's repeat counted as a new one

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In both LangGraph savers, a "yes" with an update was taken, and a later node failed. A `Command` with only an update was sent, and the node failed again. The first `Command` was then sent again: it approved a question that nobody had seen, and its update was stored twice. `aa27ec44` does that too.

**Cause.** A plain answer is a repeat if it equals the turn's last one. In Python the search for that ended at the latest row, though the row had no answer. [An earlier fix](corrected_answer_counts_twice.md) covered only a row with a plain repeat.
In JavaScript it ended at the latest input, and LangGraph.js saves such an update as an input.

**Fix.** The search passes over a row that has only an update, and in JavaScript over the input that this has made amid a turn. A repeat's update is compared with those of all the earlier copies of its answer.

**Two more cases** had the update count twice:

- In Python, after [a prune](prune_forgets_answers.md), which kept only the last step that had rows. If those were another's update, the "yes" counted as new too. A prune now reads the rows, and keeps those of each step back to the turn's last answer. They are renamed for their step, since each step numbers its own from 1. Of a finished step that had only updates for no question it keeps nothing, so a thread that is driven by such updates does not pile them up.
- In JavaScript, if the answered node itself had failed. The second update begins its step again, and its question gets a new id. The search for a twin before an edit now passes that input too. If only such updates lie between, the twin makes it a repeat, as in Python. With an edit among them the state decides, as after any edit. An update that had no answer is no twin.

**Test.** `tests/repro/update_hides_last_answer.py`, also with `--js`; `test_an_update_hides_no_answer_from_its_repeat` and `test_nor_do_many_steps_with_many_updates_before_a_prune`; and `repeats.test.ts`.

**Cost.** A prune takes one more read for each 100 steps since the last answer or input. In JavaScript, a plain answer that finds no open question may take two more reads, and an answer with an update one more for each update before it. In Python, a turn that a `Command` has begun with no input still knows the last answer of the turn before, so an equal one after an error leaves its question open.
