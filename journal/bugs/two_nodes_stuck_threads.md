# two_nodes_stuck_threads: in a fleet of two, a node whose request threads are stuck may keep its databases

**Status:** open. **Kind:** hang.

**How it showed.** The simulator's lasting faults failed on fleets of two, and were then dealt only to three or more. Played again on two, a write waited for all of the fault's 40 s.

**Cause.** Neither node hears the other, and with no third witness neither can tell which is at fault.

**Fix.** None has been tried. A node can see for itself that its request threads run nothing, so it need not wait for a witness.

**Test.** `one_of_two_nodes_whose_request_threads_are_stuck_hands_over`, in the simulator's `health.rs`, is expected to fail.
