# failover_on_a_troubled_bucket: a failover can take over 20 s while the whole bucket is also slow, stalling or lossy

**Status:** open. **Kind:** broken promise (P5). **Found by** measuring the fix of [lost_replies_excuse_an_owner](lost_replies_excuse_an_owner.md).

**How it shows.** With 2 s added to every request of every node, a killed node's databases waited 30 s on real nodes, and a drained node's [16 to 18 s](../takeover-in-format-4.md#a-drain-on-a-slow-bucket). With 1 s added, with stalls of 3 s in every 7, or with three replies in ten lost,
the simulator's longest waits are [18 to 20 s](../health-by-race.md#why-it-was-too-slow), which leaves P5 no slack. Nothing is lost.

**Cause.** A failover is about ten round trips in a row, and finding a gray failure takes several more.

**Test.** The simulator's `progress.rs` holds the milder cases to 20 s if the node lands nothing, and to 25 s if only one kind of request fails.

**With a hot database** the backlog added as much again. [That is partly fixed](../hot-failover-on-a-troubled-bucket.md): `a_hot_databases_backlog_is_served_in_time_after_a_kill_among_stalls` passes, [as does its twin with a frozen owner](../windows-and-round-trips.md),
and `so_is_that_of_one_whose_owner_is_cut_off_from_the_bucket` is expected to fail at 20 s, and holds every seed that it plays to 30 s. Four of its first twenty were late, and the longest waited 22.1 s. If none of twenty is late it plays more, up to a hundred.
