# dead_sealer_replaced_late: if the survivor of a split vanished on a slow bucket, the sealed node served after 21 to 23 s

**Status:** fixed. **Kind:** hang (P5). **Found by** an independent tester.

**How it showed.** The link between two real nodes was cut, and one sealed the other. The bucket, at a cloud's latency, became 0.5 s slower for both, and the survivor was killed behind the cut.
The sealed node served after 20.8 to 22.9 s in four runs, and after 19.1 s in a fifth. With no added latency it took 13 s. Nothing was lost.

**Cause.** It is a regression from the fix for [sealed_side_seals_the_survivor](sealed_side_seals_the_survivor.md). Four waits came one after another.
The joiner saw its sealer's last renewal only at its next attempt, up to 6 s late in a long split. It then waited 6 s for another, 2 s for pings, and only then looked at the log.
The look stays, since without it a stall of the bucket lets a sealed side back in, and nothing is served for the rest of the split.

**Fix.** The joiner watches its sealer beside its attempts (`watch_sealer`, in `failover/last_alive.rs`). It reads that record every second, and looks at the log once a renewal is overdue: after the longest gap that a holder leaves, and one more read.
A renewal calls the look off. The attempts no longer judge the sealer's death at all, and begin afresh as soon as it is being sealed for its silence. They are not hastened for a sealer that drains, which would make [cut_off_node_locks_out_fleet](cut_off_node_locks_out_fleet.md) likelier.

| real nodes, side by side on busy cores, s | `76f49bab` | `0629eded` | now |
|---|---|---|---|
| the tester's script | 16.0 to 17.6, earlier | 19.2, 20.8 | 15.7 to 17.0 in four runs |
| the same, a minute into the split | 18.4, 18.7 | 19.4, 23.5 | 14.4, 16.8 |

The script of [cut_off_sealer_keeps_node_out](cut_off_sealer_keeps_node_out.md) still holds, in 8.4 and 8.7 s.

**What failed.** A draft began the look 6 s after the answer to the read that had shown a renewal. In the simulator it took 21 s late in a split, where the look needs three round trips to find the log's end.
Beginning it 2.8 s before those 6 s was not built: an idle sealer renews every 4 s, so every sealed node would make dozens of reads for each renewal.

**Test.** `a_sealed_node_takes_over_in_time_when_its_sealer_vanishes_on_a_slow_bucket`, in the simulator's `partitions.rs`, was expected to fail. `so_it_does_late_in_a_long_split` has the sealer die at seven other times. Their 24 runs take 13.2 to 16.9 s.

**Cost.** A node that is cut off makes one more read a second, and now and then begins a look that a renewal calls off. It seals a sealer that has been silent for about 8 s since its last renewal, where that was 11 or more, so a sealer that was killed has less time to restart ahead of it.
