# three_nodes_all_cut: three nodes that were all cut from each other stayed ready, and each served only its own databases

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** Nobody was sealed, and some databases took no write for as long as the cut lasted.

**Cause.** Only a majority could seal, or one of the only two nodes.

**Fix.** One of three nodes that hears from neither peer leaves them 7 s of its own log's progress to seal it. If it is then still open and has clients, it seals them. Lower terms go first, 2 s apart.

**Test.** The two tests `of_three_nodes_that_are_all_cut_from_each_other_…` in the simulator's `partitions.rs`.

**Cost.** If two connected nodes are too short of CPU to count for that long, the third may carry on in their place.

**What is left.** Four or more nodes with no majority among them still seal nobody.
