# sealed_side_seals_the_survivor: in a split with no majority, a sealed side rejoins and seals the node that clients reach

**Status:** open. **Kind:** hang (P5). **Found by** an independent tester.

**How it showed.** Seven real nodes were split 3+3+1. All reached the bucket, and clients reached only the lone node. At about 15 s it had sealed the other six and served every database.
A side of three then rejoined, and sealed it at about 22 s. Nothing was served for the rest of the split, and nothing was lost.
That happened in 5 splits of 5, in 3 of 3 with 2+1+1, and in 2 of 3 with 2+2+1. With the clients on a side of three, it did not.

**Cause.** The commit "Let a minority of a small fleet carry on if no side has a majority", a fix for [three_nodes_all_cut](three_nodes_all_cut.md), brought it. Before that, nobody was sealed, and the lone node served its own 2 databases of 14.
The commit stays, since without it no such split ever recovers while it lasts.

By reading, `wait_until_reachable` in `cluster/joining.rs` works out how many confirmations it needs from the living jurors, but takes them from dead ones too.
So sealed nodes on one side let each other in, though no member reaches them, and their new terms are a true majority.

**Fix.** None has been tried. To count only living jurors may not be enough, since the six seals are spread over about 2 s.

**Test.** `a_lone_node_that_has_carried_on_is_not_sealed_by_a_side_that_it_sealed`, in the simulator's `partitions.rs`, is expected to fail.
The commit's own test missed this: it gives the clients to a largest side, and stops at the first success.
