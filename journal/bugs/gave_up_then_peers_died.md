# gave_up_then_peers_died: a node that had given up as unwell was late to take over from its dead peers

**Status:** fixed for peers that are killed; open for those that fall silent. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** With a route that added 1.3 s, writes waited 28 and 32 s. The simulator showed 24.6.

**Cause.** Before it joined, it waited until the records of its jurors had stood still for 6 s, though their addresses refused it.

**Fix.** Like a process that has just started, it takes an address that refuses for a dead node.

**Test.** `a_node_that_has_just_given_up_takes_over_in_time_when_its_peers_die` in the simulator's `health.rs`.

**Cost.** If a firewall begins to refuse it just then, it joins once more and is sealed again.

**What is left.** Peers whose machines vanish refuse nothing, so the wait remains. `…_when_its_peers_machines_vanish` is expected to fail.
