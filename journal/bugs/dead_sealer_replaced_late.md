# dead_sealer_replaced_late: if the survivor of a split vanishes on a slow bucket, the sealed node serves after 21 to 23 s

**Status:** open. **Kind:** hang (P5). **Found by** an independent tester.

**How it showed.** The link between two real nodes was cut, and one sealed the other. The bucket, at a cloud's latency, became 0.5 s slower for both, and the survivor was killed behind the cut.
The sealed node served after 20.8 to 22.9 s in four runs, and after 19.1 s in a fifth. With no added latency it took 13 s. Nothing was lost.

**Cause.** It is a regression from the fix for [sealed_side_seals_the_survivor](sealed_side_seals_the_survivor.md), before which this took 16 to 17.6 s.
`until_fit_to_join` looks at the sealer's log only after it has waited out the sealer's renewals, and runs its sprints after that.
The look stays, since without it a stall of the bucket lets a sealed side back in, and nothing is served for the rest of the split.

**What is left.** The look could run beside the wait. That has not been tried. The rule that fixed [cut_off_sealer_keeps_node_out](cut_off_sealer_keeps_node_out.md) does not help, since it needs a living sealer.

**Test.** `a_sealed_node_takes_over_in_time_when_its_sealer_vanishes_on_a_slow_bucket`, in the simulator's `partitions.rs`, is expected to fail.
