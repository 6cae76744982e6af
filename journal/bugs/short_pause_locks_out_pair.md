# short_pause_locks_out_pair: a pause of 7 to 11 s let a node that was cut off take a fleet of two

**Status:** fixed. **Kind:** hang (P5). **Found by** an independent tester.

**How it showed.** One of two real nodes was cut off from its peer and from clients, and was sealed. The other was paused for 10 s. The first sealed it and joined alone, and writes waited until the cut healed.
That happened in 6 of 6 runs with a pause of 10 or 11 s, and in 4 of 6 with one of 7 to 9 s. `0629eded` held in all twelve. Nothing was lost.

**Cause.** `114f5c7b`, the fix for [dead_sealer_replaced_late](dead_sealer_replaced_late.md), took a sealer for dead about 3 s sooner.

**Fix.** That commit was undone. Since [cut_off_node_locks_out_fleet](cut_off_node_locks_out_fleet.md) was fixed, a node that has paused takes the fleet back, and the early look has returned.

**Test.** `a_sealed_node_does_not_lock_out_a_sealer_that_has_paused`, in the simulator's `partitions.rs`.
