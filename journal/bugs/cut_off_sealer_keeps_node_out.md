# cut_off_sealer_keeps_node_out: a healed node stays out while its sealer is cut off, though it reaches a majority

**Status:** fixed. **Kind:** hang (P5). **Found by** an independent tester.

**How it showed.** One of three real nodes was cut from its peers and sealed. It then healed, and its sealer was cut off instead. All reached the bucket, and clients used only the healed node.
It stayed out, and nobody sealed the sealer. Writes were still refused when the three runs were stopped, after 38 to 59 s. Nothing was lost.

**Cause.** It is a regression from the fix for [sealed_side_seals_the_survivor](sealed_side_seals_the_survivor.md), before which this took 8 s.
A sealed node had to be in touch with its sealer for as long as that renewed its record. That is needed only until the rest of the node's side is sealed.

**Fix.** The demand ends once the joiner sees its sealer renew its record more than 4 s into the wait. Most of the living jurors must still reach it.
A renewal is asked for, and not only time, because a stall of the bucket holds up the seals too.

**Test.** `a_healed_node_joins_the_majority_though_its_sealer_is_now_cut_off`, in the simulator's `partitions.rs`.

**Cost.** If the cut moves just after the seal, the healed node still waits for that renewal.
