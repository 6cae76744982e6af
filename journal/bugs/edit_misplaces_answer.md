# edit_misplaces_answer: after an edit, an answer goes to an earlier question, or is dropped

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A subgraph showed its second question, and the parent was edited. The plain answer went to the first question, whose tool ran again. After an edit of the subgraph, an answer by id was dropped with no error.

**Cause.** An edit gives questions new ids. A plain answer to a thread that shows none goes to the next, and only a plain one follows its question through a subgraph's edit.

**Fix.** An answer by id follows its question through a subgraph's edit, as a plain one does. A plain answer after a parent's edit notes which question was open, if the step had had other answers.
A subgraph's question takes it only if it is that one. Otherwise it is asked, and the run raises `QUESTION_CHANGED`. The TypeScript saver already asked again.

**Test.** The two tests named `test_after_an_edit_of_…` in `test_langgraph_answers.py`.

**The root graph.** At first a plain answer after an edit still went to a root node's first question, as `aa27ec44` documents. Now [one rule](../questions-by-value.md#nothing-excuses-a-change) covers every graph.
