# cut_off_node_locks_out_fleet: a node that is cut off takes the fleet while the others are down, and keeps them out

**Status:** open. **Kind:** hang (P5). **Found by** an independent tester.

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

**A fix to try.** A node that joined alone after it was cut off, and has had no client since, could look under `peers/` for newcomers that it cannot reach, and resign in their favour.
The simulator's nodes register no keys there, so it must first learn to.

**Test.** `a_majority_that_restarts_takes_the_fleet_back_from_a_node_that_is_cut_off`, in the simulator's `partitions.rs`, is expected to fail.
