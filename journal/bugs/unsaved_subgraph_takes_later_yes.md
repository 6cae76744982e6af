# unsaved_subgraph_takes_later_yes: a subgraph that begins afresh took the wrong answer, or dropped the right one

**Status:** fixed. **Kind:** wrong answer. **Found by** independent testers.

**How it showed.** A Python subgraph with `checkpointer=False` was told "no". It ran again for a later question, and took the "yes" that was given to that. And such a subgraph, or one with a new thread each time, dropped a plain answer that followed an error.

**Cause.** Its questions have new ids in each run. So it was given the first answer to any question, and never a second.

**Fix.** When such a question is shown, its place is saved beside it: the subgraph's call, the node, which of its visits that ask this is, and the question's number. The answer goes only to that place. In LangGraph.js a subgraph that begins afresh was not seen to get its parent's answer at all.

**Test.** `test_a_subgraph_that_is_never_saved_takes_no_answer_to_a_later_question` and `test_one_that_begins_afresh_takes_an_answer_that_follows_an_error`.

**Cost.** One more save for such a question. One that an earlier release asked has no place stored, and is asked once more. An unsaved subgraph remembers no answer, so a node cannot get past a later question of its own: the subgraph asks again.

**Attacked.** The place first had the node's step. That grows with each call of a subgraph that remembers, so inside an unsaved one it could never be answered (remembering_subgraph_never_answered, found by a tester and never released).
`test_a_subgraph_that_remembers_is_answered_inside_one_that_is_never_saved` shows it.
