# garbage_merges: databases that had shrunk took a node past its memory as they fell asleep

**Status:** fixed. **Kind:** crash. **Found by** the review of `b536d18`.

**How it showed.** 24 databases of 20 MB, which had been 45, got one small write each. As they fell asleep their node passed `--memory-mb 512`.

**Cause.** A checkpoint was charged for a guess at its merge, made from the layers' sizes. The merge itself took all layers if they were mostly garbage.
Each page that it read also kept alive the whole chunk around it, garbage included.

**Fix.** The guess is gone. The ledger is asked for the merge that was really planned, and a refusal halves it (`affordable_merge`). Pages are copied out of their chunks.

**Test.** `a_small_write_that_sets_off_the_collection_of_garbage_is_charged_for_all_that_is_merged`, in the simulator's `merges.rs`. It fails without the fix.
`garbage_is_collected_from_beneath_a_full_layer_and_no_row_or_reply_is_lost` has a node absorb a deep layer, and checks every row and kept reply.

**Cost.** One more copy of each merged page. Garbage stays longer on a node that is short of memory.

**Attacked.** By reading, and by the runs in [merge_outgrows_node](merge_outgrows_node.md). Nothing was found.
