# joiner_misses_edit: a node that was starting during a revocation admitted the token for 5 s

**Status:** fixed. **Kind:** security. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** On real nodes that were killed and restarted while senders were stopped, one of 77 senders committed 19 rows after its revocation had returned.
A suspension that came 0.1 s after a node's start then reached that node 4.9 s after it was ready.

**Cause.** The node read the rules as it started, and an editor tells only the nodes that have joined. An edit between the two waited for the next periodic read.

**Fix.** A node reads `policy` again once it has announced itself, and its clients' requests wait for that, for a second at most.

**Test.** The simulator's `a_node_that_joins_just_after_an_edit_does_not_go_by_the_rules_that_it_started_with`. It fails without the fix.

**Cost.** One read for each term, and a round trip to the bucket for the first requests that a node takes.

**What is left.** A node that is sent requests before it is ready, or whose announcement does not reach the editor, still has the 7 s of any node that was not told.

**Attacked.** By reading only; nothing was found.
