# failed_listings_hold_a_database: a node whose listings failed kept a database waiting, and did not hand over

**Status:** fixed. **Kind:** hang (P5). **Found by** the simulator's lasting troubles, in 2 seeds of 400.

**How it showed.** Only one node's listings got errors. One of its databases took no write for over 20 s, while the node kept listing `clocks/`. Nothing was lost.

**Cause.** Expiry lists the doubted times while it holds a database's record. An overdue listing had no [sprint](../health-by-race.md), so the node never asked whether a peer would do better.

**Fix.** It has one, unless it is for garbage or for the node's own view of the fleet.

**Test.** `so_does_a_node_that_cannot_list`, in the simulator's `health.rs`.

**Cost.** A peer of `aa27ec44` cannot run that sprint. If every node's listings fail, the database still waits.
