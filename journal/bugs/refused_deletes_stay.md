# refused_deletes_stay: deleted layers stay for good if deletes are refused until their node ends

**Status:** open. **Kind:** deleted data that stays.

**How it showed.** In the simulator, with room for eight GC intents, the bucket refused deletes while more databases than that were deleted. Their node crashed, deletes worked again, and some layers stayed.
With the real limit it takes thousands of databases.

**Cause.** A term's list of GC intents has a bound. To make room in it, layers that could not be deleted are left to the node's memory, so no sweep knows of them.

**Fix.** None has been built. The list of deleted names that [late_layer](late_layer.md) needs could find these too.

**Test.** `deleted_layers_go_although_deletes_were_refused_until_their_node_ended`, in the simulator's `deletion.rs`, is expected to fail.
