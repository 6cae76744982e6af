# remembering_subgraph_never_answered: a subgraph that remembers, inside an unsaved one, asked for ever

**Status:** fixed. **Kind:** hang. **Found by** a tester of the savers' fixes.

**How it showed.** In Python, a subgraph with `checkpointer=True` inside one with `checkpointer=False` dropped every plain answer. No release had it.

**Cause.** The first fix of [unsaved_subgraph_takes_later_yes](unsaved_subgraph_takes_later_yes.md) named a question by its step, which grows with each call of such a subgraph.

**Fix.** A question is named by its node's visit.

**Test.** `test_a_subgraph_that_remembers_is_answered_inside_one_that_is_never_saved`.
