# gave_up_then_peers_died: a node that had given up as unwell was late to take over from its dead peers

**Status:** fixed, but for many silent peers on a very slow route. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** With a route that added 1.3 s, writes waited 28 and 32 s. The simulator showed 24.6.

**Cause.** Before it joined, it waited until the records of its jurors had stood still for 6 s, though their addresses refused it.

**Fix.** Like a process that has just started, it takes an address that refuses for a dead node.

**Test.** `a_node_that_has_just_given_up_takes_over_in_time_when_its_peers_die` in the simulator's `health.rs`.

**Cost.** If a firewall begins to refuse it just then, it joins once more and is sealed again.

**Peers that vanish** refuse nothing, and that took 37 s: 15 to outwait them in races, 10 for the jury and the join, and then an ordinary failover.
Now a node that gave up looks at its peers' logs as soon as none answers (`failover/last_alive.rs`). If none moves while its own writes get through for 2.8 s, it seals them. That gave 21.6 s, and joining at once too gave 16.5.
`…_when_its_peers_machines_vanish` tests it, and `a_node_that_has_given_up_and_is_then_cut_off_seals_nobody_though_the_bucket_stalls` the opposite.
Such a node pings its peers twice a second, and behind a partition it looks at their logs every ten seconds or so.

**More than six peers.** It first did none of that for them, since it could not bear their load. But it joined and sealed them all the same, only later: after 45.6 s with eight peers and a route that adds 1.3 s.
Now it judges up to 24, and looks less often if they are many. That case takes about 20 s, since eight seals share its route. With sixteen peers it is late, and `so_does_one_that_had_sixteen_peers_and_a_slower_route` is expected to fail.
With 1 s added it is in time: `so_does_one_that_had_eight_peers`. Peers beyond 24 wait for an ordinary failover after that.

**A record read too soon.** The node learnt that it had given up from the note in its term's record, which it could read before its sealer had written one. It then did none of this, and took 41.7 s.
`so_does_one_that_had_eight_peers` showed that when a further read at each creation shifted its timing. With no note, the node now goes by its own memory.

**Two dead peers are late too, with about one seed in eight.** With 1.3 s added, the node joins 6.5 s after their death, watches their logs for 4.5 s, and seals them in 4.2 s. That leaves about three round trips, and the seeds that are late take 21.5 to 21.8 s.
`it_takes_over_from_them_in_time_every_time` is expected to fail, and `…_when_its_peers_die` demands the bound of its own three seeds.
