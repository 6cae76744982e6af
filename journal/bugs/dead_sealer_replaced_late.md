# dead_sealer_replaced_late: if the survivor of a split vanishes on a slow bucket, the sealed node serves after 21 to 23 s

**Status:** fixed. **Kind:** hang (P5). **Found by** an independent tester.

**How it showed.** The link between two real nodes was cut, and one sealed the other. The bucket, at a cloud's latency, became 0.5 s slower for both, and the survivor was killed behind the cut.
The sealed node served after 20.8 to 22.9 s in four runs, and after 19.1 s in a fifth. With no added latency it took 13 s. Nothing was lost.

**Cause.** It is a regression from the fix for [sealed_side_seals_the_survivor](sealed_side_seals_the_survivor.md), before which this took 16 to 17.6 s.
`until_fit_to_join` looks at the sealer's log only after it has waited out the sealer's renewals, and runs its sprints after that.
The look stays, since without it a stall of the bucket lets a sealed side back in, and nothing is served for the rest of the split.

**What was tried.** In `114f5c7b` the joiner read its sealer's record every second beside its attempts, and looked at the log as soon as a renewal was overdue.

| real nodes, side by side on busy cores, s | `76f49bab` | `0629eded` | `114f5c7b` |
|---|---|---|---|
| the tester's script | 16.0 to 17.6, earlier | 19.2, 20.8 | 15.7 to 17.0 in four runs |
| the same, a minute into the split | 18.4, 18.7 | 19.4, 23.5 | 14.4, 16.8 |

It sealed a sealer after about 8 s of silence, where that had been 11 or more. So it also sealed one that had only paused, and then [kept it out](short_pause_locks_out_pair.md) for as long as the cut lasted.
That is worse than 3 s of lateness, so it was undone. It can come back once [cut_off_node_locks_out_fleet](cut_off_node_locks_out_fleet.md) is fixed.
A draft that began the look 6 s after the read that had shown a renewal took 21 s in the simulator, late in a split.

The rule that fixed [cut_off_sealer_keeps_node_out](cut_off_sealer_keeps_node_out.md) does not help, since it needs a living sealer.

**Fix.** With the lock-out fixed, the early look is back, as the [one way](../sides.md) in which a node with no term finds its peers dead. It reads one's record about once a second, and looks at their logs once that has stood for 3.5 s.

**Test.** `a_sealed_node_takes_over_in_time_when_its_sealer_vanishes_on_a_slow_bucket`, in the simulator's `partitions.rs`. Real nodes were not run again.

**Cost.** A sealer that pauses for over about 5 s is sealed in its turn, and needs a second failover to take the fleet back.
