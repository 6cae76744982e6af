# mildly_sick_node_stays: a node with a slow route keeps its databases

**Status:** open. **Kind:** broken promise (D48). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** In the simulator, with 0.7 s added to one node's requests, its commits still take 0.86 s after a minute and a half. A round trip of its peers takes 0.1 s.

**Cause.** A node [races its peers](../health-by-race.md) only if about one request in four of a kind fails or takes over 1 s.

A node with ten commits a second or more now [hands its databases over](../lag.md) if they wait three times as long as its peers', unless `--rebalance` is off.

**Test.** `a_node_whose_route_is_eight_times_slower_than_its_peers_hands_over`, in the simulator's `health.rs`, is expected to fail.

**A busy node can be far slower, and stay for about 45 s.** On many machines, two nodes behind a slow machine of the bucket kept their databases for 200 s, with a commit's p99 at 12 s and requests unanswered, which breaks P5.
A node with a backlog is held to 3 s in place of 1 while any of its writes is on time, and half of theirs were. That excuse now [lapses after 40 s](../full-links.md#the-excuse-lapses), unless its peers are strained too.
In the simulator's `congestion.rs`, `a_queue_that_is_not_of_its_own_bytes_does_not_excuse_a_node_for_good` fails without that, and `a_queue_that_is_not_of_its_own_bytes_costs_a_node_its_databases_within_20_s` is expected to fail.
