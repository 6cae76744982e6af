# silent_fleet_replaced_late: a fleet that fell silent, and was replaced at new addresses, was back after 21 s

**Status:** open. **Kind:** broken promise. **Found by** a tester of the core.

**How it showed.** Twelve real nodes were frozen for good, and twelve others started on other ports, with the test bucket's `harsh` latency and few cores. The last of 120 databases was back after 21 s, and after 10 s if the old nodes had been killed.
With five nodes it took 16 to 20 s, and 14 to 18 s with `cloud` latency. Nothing was lost.

**Cause.** A node joins only if most of the living fleet can reach it. An address that neither answers nor refuses counts as alive until its term's record has not been renewed for 6 s, and that is looked at in rounds of up to 3 s.
Only after joining does a node watch the others, and seal them.

**Test.** `a_fleet_that_falls_silent_is_soon_replaced_at_new_addresses_over_a_slow_route` in the simulator's `failover.rs` is expected to fail. Its requests to the bucket take 0.8 s. At 0.4 s it passes.

**What failed.** No fix was built. A shorter wait would let a node that is cut off join and take databases. Watching the silent terms' logs during that wait, so that they can be sealed at once after it, is left to try.
