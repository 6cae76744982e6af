# large_fleet_collapses: a hundred nodes that share full cores with their store get nothing done

**Status:** open. **Kind:** hang (P5, D70). **Found by** [a run of the lab](../large-fleets.md#at-nine-tenths-of-the-cpu).

**Cause.** On full cores the store gets a few threads' share among hundreds. It then looks stalled, and the nodes keep the cores full.

**What was tried.** We hoped that [holding calls at the door in a stall](../ending-an-overload.md) would leave the store enough CPU. It did not.
A hundred nodes, their store and the generator had four cores, with 1,680 requests a second. `05a408a2` made up to 142 commits a second, and a trial build with that rule up to 19. Both had collapsed in the warm-up.
With 700 requests a second `05a408a2` used 3.0 of the cores and survived the death of a third of its nodes. So the larger load was probably more than those cores could ever carry. No load in between was run.

In the collapsed run of `05a408a2`, the nodes that were started afterwards were not all ready within 90 s. That was not traced.

**Test.** `workloads/many-nodes.toml` on few cores, by hand. The simulator's machines share no cores, so CI has none.
