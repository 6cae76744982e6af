# older_policy_undoes_edit: a revocation through a node that had started from an older `policy` was acknowledged and then undone

**Status:** fixed. **Kind:** security, lost data. **Found by** an attack on the fix of [policy_denied](policy_denied.md).

**How it showed.** An older copy of the object was put back, and a node started before a running one had mended it. An edit through the new node got a revision that the other had long passed, so that one wrote over it.

**Cause.** An edit built on what the bucket and its own node knew, and the rules are ordered by revision alone.

**Fix.** Before an edit, the node asks each peer for later rules.

**Test.** The simulator's `an_edit_through_a_node_that_started_from_an_older_policy_is_not_undone_by_its_peer`. It fails without the fix, and so does `tests/repro/older_policy_undoes_edit.py` on real nodes.

**Cost.** An edit takes one more round trip among the nodes, or a second more if one is silent.

**Attacked.** The new wait for the peers came before the edit's time limit began. A node that was frozen there for a minute then carried out an old order to resume a tenant, over a later suspension.
The limit now covers all of an edit, and is looked at before each swap (`an_edit_whose_node_is_frozen_while_it_asks_its_peers_does_not_undo_a_later_one`, which failed before).
The new node also believed the older copy for some 10 s, and could lose an edit if it reached no peer: see [older_policy_put_back](older_policy_put_back.md).

Its test was changed so that only the peer knows better. It still fails with the question to the peers taken out.
