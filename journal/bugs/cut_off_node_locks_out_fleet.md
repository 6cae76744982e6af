# cut_off_node_locks_out_fleet: a node that is cut off takes the fleet while the others are down, and keeps them out

**Status:** fixed. **Kind:** hang (P5). **Found by** an independent tester.

**How it showed.** One of three real nodes was cut off from its peers and from clients, but reached the bucket, and was sealed. The other two were stopped for 10 s, so it joined.
When they were back, neither could join, and writes through them waited for over a minute. Nothing was lost. In a fleet of two, one restart of 6 s is enough, or a pause of 14 s. `f8073616` has it too.
It lasts as long as the cut, or until that node is stopped.

**Cause.** Only members are jurors. That node is the whole jury of both newcomers, which do not know of each other. With no term, neither can seal it.

**What was weighed.** None of these was built, since each breaks a likelier case.

| | why not |
|---|---|
| Newcomers find each other under `peers/`, and count as jurors | New nodes that a firewall keeps from a sound fleet would seal it, as soon as they were more than its members. Today they stay out and harm nothing. |
| A newcomer whose jury is one node joins, and leaves it to the turns of [a fleet of two](two_nodes_broken_link.md) | The same, for a second node. |
| A node that was cut off joins an empty fleet only once a client reaches it | A load balancer sends no client to a node that is not ready, so nobody would replace [a dead sealer](dead_sealer_replaced_late.md). |

**Fix.** A node that joined after being cut off, or that has outlived its peers, [states in its record](../sides.md) that it has had no client since. Such a juror keeps no newcomer out. Once both are members, the side that clients reach seals the other.
A sound fleet states nothing, so the newcomers of the first two rows still stay out.

**Test.** In the simulator's `partitions.rs`: `a_majority_that_restarts_takes_the_fleet_back_from_a_node_that_is_cut_off`, `nodes_that_restart_as_one_is_cut_off_become_ready_with_no_client` and the one after it. `newcomers_that_a_firewall_keeps_from_a_sound_fleet_stay_out` is the opposite case.

**Cost.** A newcomer behind a firewall can join a lone survivor that has been idle since its peers died. The first client then has one of them sealed.
A cut-off node that clients have reached since it took the fleet keeps it, as the side that carried on in any split does. So does one that starts a fleet with no other term listed, and one of `aa27ec44`.
