# short_lease_flaps_ready: an idle node with `--lease 1s` was often not ready

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** `/ready` was 503 in a sixth of all looks, on a bucket of 50 to 600 ms.

**Cause.** Heartbeats were timed for a read lease of 1.8 s, of which such a node may use only 0.9.

**Fix.** They leave sooner by the part that the node may not use, and their least gap shrinks in proportion.

**Test.** `tests/repro/short_lease_flaps_ready.py`, and `an_idle_node_with_the_shortest_lease_stays_ready_on_a_slow_bucket` in the simulator.

**Cost.** An idle node with a lease of 1 s writes up to 8 segments a second. Nothing changes from 2 s on.
