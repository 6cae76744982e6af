# two_nodes_broken_link: a fleet of two with a broken link could keep the node that no client reaches

**Status:** fixed. **Kind:** hang. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** Two nodes lost their link, and clients reached only one. Half of the time the other sealed it, and nobody was served while the fault lasted. If one node could not dial the other, its clients were refused half of the time.

**Cause.** An even split went to the lower term, whatever else was true of its node.

**Fix.** The two take turns to seal, 3.5 s apart: first those that a client has reached since the link broke, then those with an older request still waiting, each time the lower term first.
A node with no clients seals nobody. The bucket is the witness, since a node that is still unsealed when its turn comes knows that the other had no earlier one. The turns have since given way to [statements in the bucket](../sides.md), which keep that order.
A node that cannot dial takes all the databases in this way, and the other forwards to it.

If no call passes either way and clients reach both, one node is sealed and is not ready, as is any node that is cut off from a larger fleet. Only one node can own a database, and the other has no way to it.

**Test.** `of_two_nodes_with_a_broken_link_the_one_that_clients_reach_carries_on` and `two_nodes_of_which_one_cannot_dial_the_other_serve_the_clients_of_both`, which fail without the fix,
and `of_two_nodes_that_clients_both_reach_one_is_sealed_once_and_says_that_it_is_not_ready`.

**Cost.** Such a failover begins up to 10.5 s later than the lower term's did. If the turns meet, both nodes are sealed, which costs a second failover. Each request takes one more lock, twice.

**Attacked.** In the simulator two ways still missed P5's 20 s, both for the node with the higher term. A client that gave up after 12 to 14 s and asked again put its node's turn off, and waited up to 23 s. Now the earlier turn stands.
And a link that lost only large messages took 5 s to find, on top of the late turn, so there that turn now comes 3.5 s sooner. The tests are `of_two_nodes_with_a_broken_link_one_loses_no_turn_when_its_client_asks_again`
and `either_of_two_nodes_takes_over_in_time_when_large_messages_hang`, which fail without these changes. The second case still takes over 18 s.

Clients came to both nodes, 0 to 8 s apart, in 192 runs. In the 14 where the turns met, both nodes were sealed, and mostly one of them once more after both had joined again. One side was served within 15 s in each, and no run went on sealing.

Two real nodes, before those changes, were played through proxies that went silent, refused, blocked one direction or held large messages, with clients at either or both. In eight runs one term was sealed each time, and no acknowledged row was lost.
The clients of the node that carried on waited 5 to 9 s, or 16 s for large messages. By reading, only a request that is routed to a database counts as a client, and no health check does. Any tenant's does, so one that reaches the cut-off node can tie the turns, and then the lower term wins, as it did before.
Those changes were in turn only read. They move no more than the time of a seal. If only the node with the higher term finds the link late, both turns can fall together, and then each may seal the other.

**A late turn** left about 6 s of P5's 20 to read a database's recent commits. With no turns, two nodes have [as long as more](failover_needs_bandwidth.md): `so_is_one_of_a_fleet_of_two`, in the simulator's `large.rs`.
Only one node can own a database, so while the link is broken the other refuses its clients and is not ready.
