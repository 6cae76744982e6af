# older_policy_undoes_edit: a revocation through a node that had started from an older `policy` was acknowledged and then undone

**Status:** fixed. **Kind:** security, lost data.

**How it showed.** An older copy of the object was put back, and a node started before a running one had mended it. An edit through the new node got a revision that the other had long passed, so that one wrote over it.

**Cause.** An edit built on what the bucket and its own node knew, and the rules are ordered by revision alone.

**Fix.** Before an edit, the node asks each peer for later rules.

**Test.** The simulator's `an_edit_through_a_node_that_started_from_an_older_policy_is_not_undone_by_its_peer`. It fails without the fix.

**Cost.** An edit takes one more round trip among the nodes, or a second more if one is silent.

**What is left.** The new node believes the older copy until a running one has mended it and it has read again, some 10 s. And the edit is still lost if, in the 5 s before the mending, it can reach no peer that knows better.
