# subgraph_takes_answer_for_unshown_question: an answer went to a question that the thread did not show

**Status:** open. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** A Python worker was killed between a subgraph's save of its second question and the root's. The thread showed the first, and "yes" approved the second.

**Cause.** LangGraph makes those two saves separately, and the root keeps its answered question until the second.

**Fix.** None has been tried. A resumption could be refused while the subgraph's question differs from the root's.

**Test.** The script of this name, which is expected to fail.
