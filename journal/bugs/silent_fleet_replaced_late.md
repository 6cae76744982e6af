# silent_fleet_replaced_late: a fleet that fell silent, and was replaced at new addresses, was back after 21 s

**Status:** fixed in part. **Kind:** broken promise. **Found by** a tester of the core.

**How it showed.** Twelve real nodes were frozen for good, and twelve others started on other ports, with the test bucket's `harsh` latency and few cores. The last of 120 databases was back after 21 s, and after 10 s if the old nodes had been killed.
With five nodes it took 16 to 20 s, and 14 to 18 s with `cloud` latency. Nothing was lost.

**Cause.** A node joins only if most of the living fleet can reach it. An address that neither answers nor refuses counts as alive until its term's record has not been renewed for 6 s, and that is looked at in rounds of up to 3 s.
Only after joining does a node watch the others, and seal them.

**Fix.** A joiner makes its next attempt at the moment when a silent node comes to count as dead, where it could miss that by a whole round. It then marks such nodes as unreachable, so its own trials wait for no opinion of theirs, which took 4 s.
The takeover itself has [fewer steps](../takeover-steps.md) too.

**Test.** `a_fleet_that_falls_silent_is_soon_replaced_at_new_addresses_over_a_slow_route` in the simulator's `failover.rs` failed before. Its requests to the bucket take 0.8 s, and the seals now end after 16.3 s, so little slack is left. Real nodes were not run again.

**Looking while it waits.** A newcomer that has heard from no peer at all by the end of its first attempt looks at their logs, as [a node that gave up](gave_up_then_peers_died.md) does, and seals them if none moves while its own writes land.
`so_is_one_whose_route_adds_over_a_second`, in the simulator's `failover.rs`, took 23.3 s before. The cost is two looks at each log by a node that starts behind a partition.

**Not built.** A shorter wait for the jury would let a node that is cut off join and take databases. With over 24 silent terms a newcomer does not look, since hundreds of newcomers would do little else.

**The tests of what is left.** `so_is_a_silent_fleet_of_over_24_nodes` and `so_is_a_silent_fleet_whose_requests_take_two_seconds`, in the same `failover.rs`, are expected to fail.
So is `such_a_fleet_is_replaced_in_time_every_time`: with requests of 1.3 s, about one seed in fifty takes over 20 s, one of them 20.7. `so_is_one_whose_route_adds_over_a_second` demands the bound of its own three seeds.
