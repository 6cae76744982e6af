# three_nodes_all_cut: three nodes that were all cut from each other stayed ready, and each served only its own databases

**Status:** fixed for up to seven nodes. **Kind:** hang. **Found by** an independent tester.

**How it showed.** Nobody was sealed, and some databases took no write for as long as the cut lasted.

**Cause.** Only a majority could seal, or one of the only two nodes.

**Fix.** One of three nodes that hears from neither peer leaves them 7 s of its own log's progress to seal it. If it is then still open and has clients, it seals them. Lower terms go first, 2 s apart.

**Test.** The two tests `of_three_nodes_that_are_all_cut_from_each_other_…` in the simulator's `partitions.rs`.

**Cost.** If two connected nodes are too short of CPU to count for that long, the third may carry on in their place.

**Up to seven nodes.** Any side that is no majority now does the same, with the turns spread over 4 s. In 30 simulated splits of four to seven nodes, with clients on one side, 29 were served within 19.1 s.
In the other, some seals left a side with no clients as the majority, which then carried on. With clients everywhere, all 30 ended with one side ready, 13 of them after needless seals.
We feared that one node that is cut off would now seal four sound ones. In 60 runs on slow and throttled buckets none did.
`a_minority_that_clients_reach_carries_on_if_a_small_fleet_has_no_majority` tests it.

**What is left.** Eight or more nodes with no majority among them still seal nobody, since a small side could not bear the load. `of_eight_nodes_that_are_all_cut_from_each_other_one_carries_on` is expected to fail.
