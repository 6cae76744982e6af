# refused_deletes_stay: deleted layers stayed for good if deletes were refused until their node ended

**Status:** fixed. **Kind:** deleted data that stays. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** In the simulator, with room for eight GC intents, the bucket refused deletes while more databases than that were deleted. Their node crashed, deletes worked again, and some layers stayed.
With the real limit it takes thousands of databases.

**Cause.** A term's list of GC intents has a bound. To make room in it, layers that could not be deleted were left to the node's memory, so no sweep knew of them.

**Fix.** Those databases leave the list only for a deferred search, as in [late_layer](late_layer.md), which is due at once. The list in memory is gone.

**Test.** `deleted_layers_go_although_deletes_were_refused_until_their_node_ended` and `refused_deletes_are_made_up_for_as_soon_in_a_large_bucket`, in the simulator's `deletion.rs`.

**Cost.** While deletes are refused and the list is half full, up to one small write a second. Afterwards each such database is searched ten times in a day, and one that sleeps has its record swapped once.

**Attacked.** By reading only. A node whose deletes are refused stays at one note, and its other notes wait until deletes work again.
