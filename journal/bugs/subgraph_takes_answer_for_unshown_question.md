# subgraph_takes_answer_for_unshown_question: an answer went to a question that the thread did not show

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** A Python worker was killed between a subgraph's save of its second question and the root's. The thread showed the first, and "yes" approved the second.

**Cause.** LangGraph gives a plain answer to whichever `interrupt` comes first, and the root shows its answered question until the subgraph stops. Three more forms turned up:

- The id of a node's first question also answers its second.
- A plain answer stays stored for the whole step. So with no fault at all, `invoke(None)` gave the first question's "yes" to the second.
- LangGraph.js gave one "yes" both to a task and to its caller's own question.

**Fix.** In both languages, a plain answer is saved with the ids of the questions that the root shows, and only those may take it. An id answers [only its own question](repeated_id_answers_next_question.md). Any other question is asked.

An answer to a thread that shows no question still goes to the next one, as programs with breakpoints expect. Nor is a subgraph checked that was just edited, is replayed or has no saver, since its question has a new id.
In Python that goes for a subgraph on a new thread of its own too, unless the shown question has been answered before. That exception also covers [a subgraph with no saver](unsaved_subgraph_takes_old_yes.md).

**Not built.** Turning each plain answer into one by id would lose it in just those cases. Hiding an answered question would not stop a repeat of its answer.

**Test.** The script of this name; two shapes in `saver-cases.json`, where each death is now also followed by the same answer again; and `test_a_plain_answer_is_not_given_to_the_next_question_too`, with its twin in TypeScript.

**Cost.** One more save for a plain answer, beside LangGraph's own. It is an ordinary write of an unknown task, which earlier releases ignore.
