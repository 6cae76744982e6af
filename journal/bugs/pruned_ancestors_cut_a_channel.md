# pruned_ancestors_cut_a_channel: after or beside a prune, a LangGraph `DeltaChannel` read back short

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the clients and connectors.

**How it showed.** With two such channels, or a branch, `prune` left checkpoints whose own ancestors were gone. They read as one entry of nine, and a turn from one made that the thread's state.
A plain `get_state` beside another worker's prune or deletion gave such a value too.

**Cause.** The saver inherited LangGraph's walk through the parents, which takes a missing one for the start of the thread.

**Fix.** The saver has a walk of its own (`_delta.py`), which raises `Conflict` at a missing parent unless the channel had never been written by then. The ancestors that a prune keeps are no longer listed, and any other read of one raises too.

**Test.** `test_no_checkpoint_has_another_value_after_a_prune` and `test_a_delta_channel_that_is_pruned_while_it_is_read_is_not_cut_short`, in `clients/python/tests/test_langgraph_pruning.py`. `test_a_delta_channel_can_be_added_after_a_prune` shows what must not raise.
`test_no_run_starts_from_a_checkpoint_that_a_prune_has_kept_only_as_an_ancestor` is for a lead from the attack on the fix: such a run could find a subgraph's state gone.

**Cost.** A read that a prune overtakes must be made again. The history of a thread that an earlier client pruned can raise until it is pruned once more.

**What failed.** At first a listing raised too, if a prune came while it was read: `test_a_listing_goes_on_beside_a_prune`. Keeping the ancestors of every checkpoint that stays was not tried, since two channels whose snapshots never coincide would keep the whole thread.
