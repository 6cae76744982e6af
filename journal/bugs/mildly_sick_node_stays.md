# mildly_sick_node_stays: a node with a slow route keeps its databases

**Status:** open. **Kind:** broken promise (D48). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** In the simulator, with 0.7 s added to one node's requests, its commits still take 0.86 s after a minute and a half. A round trip of its peers takes 0.1 s.

**Cause.** A node [races its peers](../health-by-race.md) only if about one request in four of a kind fails or takes over 1 s.

**Test.** `a_node_whose_route_is_eight_times_slower_than_its_peers_hands_over`, in the simulator's `health.rs`, is expected to fail.
