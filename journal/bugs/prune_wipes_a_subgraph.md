# prune_wipes_a_subgraph: after a prune, going on from the latest checkpoint by its id wiped a subgraph's memory

**Status:** fixed. **Kind:** lost data. **Found by** a tester of the clients and connectors.

**How it showed.** A turn failed in a subgraph that has `checkpointer=True`. The thread was pruned, and the turn retried from `get_state().config`. It succeeded, and the subgraph had forgotten all earlier turns.

**Cause.** To LangGraph a run from any id is a replay, in which a subgraph starts from its last checkpoint before the root's. The prune had kept only the subgraph's latest, which came after.

**Fix.** In each other namespace a prune keeps everything from the last checkpoint before the parent of the root's latest. The parent serves for an update or a copy.

**Test.** `test_a_subgraph_keeps_its_state_when_a_pruned_thread_goes_on_from_its_latest_id`, in `clients/python/tests/test_langgraph_pruning.py`.

**Cost.** A prune leaves such a subgraph the checkpoints of its last call, and makes one more read for each namespace.

**What failed.** At first that checkpoint could be newer than the one that the prune had seen as the latest, so most prunes beside a run raised `Conflict`. The attack on the fix found that: `test_turns_with_a_subgraph_may_go_on_beside_a_prune`.
A second attack found that after a replay inside a subgraph, the root's latest names a checkpoint of it, which was dropped, so a finished step ran again. That one is kept too: `test_a_prune_keeps_the_checkpoint_of_a_subgraph_that_the_roots_latest_names`.
