# js_edit_gives_yes_to_refused_subgraph: after an edit, a plain "yes" goes to a subgraph's question that had "no"

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In JavaScript a subgraph with `checkpointer: true` is told "no" to "Delete?", and fails. The thread shows only a neighbour's "Mail?". After an edit of the root, a plain "yes" goes to "Delete?", if that asks first.
If both were open, it goes to the subgraph's too, where it should go to neither. Python gives it to "Mail?".

**Cause.** `Questions.begin` in the subgraph replaces the questions that the root's answer is meant for with those that the subgraph asked last. Their answers are in the root's rows, so they look open.

**Fix.** What the thread showed counts, unless the caller replays the subgraph's checkpoint that asked. A first fix still let an edited subgraph replace those questions, whether the edit came before the "no" or after it. Python gave no wrong answer in either case.

**Test.** `tests/repro/js_edit_gives_yes_to_refused_subgraph.py`, and with `inner` and `last` for those two. The control has a subgraph that does not remember.
