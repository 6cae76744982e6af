# shared_subagent_loses_turn: a subgraph's turn was hidden for good, with no fault

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** Two conversations called a subgraph that has `checkpointer=True` under one thread id of its own. The second call came from the conversation that had begun first, and was given the state from before the other's call.

**Cause.** [The rule for orphans](overtaken_subgraph_takes_approval.md) took a checkpoint for a dead run's if its root's id was greater than the caller's. Those ids were of different threads.

**Fix.** A checkpoint is passed over only by a subgraph that resumes, whose root is in the same thread, and only if its own root is not.

**Test.** `test_a_call_hides_no_turn_of_a_conversation_that_began_later`, and its twin in `subagents.test.ts`.

**Cost.** A new call of such a subgraph builds on what a dead run of an earlier release left, as it does under LangGraph's own savers.
