# two_nodes_stuck_threads: in a fleet of two, a node whose request threads were stuck could keep its databases

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** The simulator's lasting faults failed on fleets of two, and were then dealt only to three or more. Played again on two, a write waited for all of the fault's 40 s.

**Cause.** Such a node was sealed only as the smaller side of a split. Of two, the lower term counts as the larger side, and that could be the stuck one.

**Fix.** The log's threads see that the request threads have run nothing for 8 s, and the node then gives up its term, if the fleet has any other. Its log falls silent, and any peer seals it.
A node that is only overloaded still runs calls, and a pause of the whole process does not count.

**Test.** `one_of_two_nodes_whose_request_threads_are_stuck_hands_over`, which failed before. Lasting seeds deal this fault to two nodes again.

**Cost.** If the threads of all nodes are stuck at once, all give up their terms, and serve only after a failover. `nodes_whose_request_threads_are_all_stuck_serve_soon_after_those_run_again` bounds that.

**Attacked.** It held. Three real nodes did not give up under 84 clients of runaway SQL, nor with that on a single core at a low priority. In the simulator, four freezes of every process for 30 s,
and four of all request threads for 7 s, sealed nobody. After four of 9 s all gave up, and served within about 6 s. A stuck node whose peers had died served within 3 s of its thaw.
