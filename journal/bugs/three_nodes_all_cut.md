# three_nodes_all_cut: three nodes that were all cut from each other stayed ready, and each served only its own databases

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** Nobody was sealed, and some databases took no write for as long as the cut lasted.

**Cause.** Only a majority could seal, or one of the only two nodes.

**A first fix.** One of three nodes that hears from neither peer leaves them 7 s of its own log's progress to seal it. If it is then still open and has clients, it seals them. Lower terms go first, 2 s apart.

**Test.** The two tests `of_three_nodes_that_are_all_cut_from_each_other_…` in the simulator's `partitions.rs`.

**Cost.** If two connected nodes are too short of CPU to count for that long, the third may carry on in their place.

**Up to seven nodes.** Any side that is no majority now does the same, with the turns spread over 4 s. In 30 simulated splits of four to seven nodes, with clients on one side, 29 were served within 19.1 s.
In the other, some seals left a side with no clients as the majority, which then carried on. With clients everywhere, all 30 ended with one side ready, 13 of them after needless seals.
We feared that one node that is cut off would now seal four sound ones. In 60 runs on slow and throttled buckets none did.
`a_minority_that_clients_reach_carries_on_if_a_small_fleet_has_no_majority` tests it.

**One side, and all at once.** Seals that came one by one were what could leave a side with no clients as the majority. Now there are two turns, 3 s apart: that of the side with the lowest term, and that of all the others.
Each begins by sealing the lowest term outside its side, and only the node that wins that swap goes on, to seal all the rest together. A side also waits 3 s after it has seen any term end.
`of_minorities_that_all_have_clients_only_one_seals_the_others` had needless seals before.

**Up to 25 nodes.** A side with a quarter of the fleet may carry on too, so three zones that lose each other recover: `one_of_three_zones_that_are_cut_from_each_other_carries_on`. It also passed with 8 nodes in each.
The cost is that the side then has up to four times its load.

**Any fleet.** A smaller side still sealed nobody, nor did a minority of over 25 nodes, since no wait can show that there is no majority. The turns are gone: [each side states itself in the bucket](../sides.md), which shows that.
The tests are `of_eight_nodes_that_are_all_cut_from_each_other_one_carries_on`, and `one_of_three_zones_carries_on_in_a_fleet_that_is_larger_than_its_panel` in `scale.rs`. A very small side may not bear the load that it takes.
