# sealed_side_seals_the_survivor: in a split with no majority, a sealed side rejoins and seals the node that clients reach

**Status:** fixed. **Kind:** hang (P5). **Found by** an independent tester.

**How it showed.** Seven real nodes were split 3+3+1. All reached the bucket, and clients reached only the lone node. At about 15 s it had sealed the other six and served every database.
A side of three then rejoined, and sealed it at about 22 s. Nothing was served for the rest of the split, and nothing was lost.
That happened in 5 splits of 5, in 3 of 3 with 2+1+1, and in 2 of 3 with 2+2+1. With the clients on a side of three, it did not.

**Cause.** The commit "Let a minority of a small fleet carry on if no side has a majority", a fix for [three_nodes_all_cut](three_nodes_all_cut.md), brought it. Before that, nobody was sealed, and the lone node served its own 2 databases of 14.
The commit stays, since without it no such split ever recovers while it lasts.

There were four ways to it.

- `wait_until_reachable` worked out how many confirmations it needed from the living jurors, but took them from sealed ones too. So the nodes of a sealed side let each other in, and their new terms were a true majority.
- The seals were spread over about 2 s. The first node to be sealed could get in on the word of its own side, and a side that was still open could become the majority of what was left.
- A node that had heard of the others' seals before its own took its side for a majority. The simulator showed this once the first two were fixed.
- A stall of the bucket of over 6 s made the survivor look dead to every joiner.

**Fix.** Only living jurors count. A node that was sealed for being out of reach must also be in touch with its sealer, and takes that for dead only if its log is silent while the joiner's own writes land.
A minority seals all the others at once, and a node that has been in a minority reads its own record before it seals anyone on a count.

**Test.** In the simulator's `partitions.rs`: `a_lone_node_that_has_carried_on_is_not_sealed_by_a_side_that_it_sealed`, `the_smallest_side_carries_on_if_clients_reach_no_other` and `a_stall_of_the_bucket_lets_no_sealed_side_back_in`.
The earlier commit's own test missed this: it gives the clients to a largest side, and stops at the first success.

**Cost.** If the survivor dies during the split, the sealed nodes need about 5 s longer to join ([dead_sealer_replaced_late](dead_sealer_replaced_late.md)). The fix also brought [cut_off_sealer_keeps_node_out](cut_off_sealer_keeps_node_out.md). Nodes of an earlier build still let each other in.
