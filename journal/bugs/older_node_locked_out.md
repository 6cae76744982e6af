# older_node_locked_out: in a deploy, the last node of the earlier release could be shut out for good

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** A node of `f8073616` gave up as unwell, and its fault lasted over five minutes. Afterwards it never became ready, and writes through it got 504.

**Cause.** Upgraded nodes accept [a peer with no key](../peer-keys.md) only while the bucket shows one: a member, or a term that was reserved in the last five minutes.
That node reserves one term, and becomes a member only once its peers have passed a ping back to it.

**Fix.** A peer with no key that asks for a ping to be relayed to itself is told that this worked. Nothing is relayed, and the answer holds nothing. The node then writes its mark as a member, which takes the right to write the bucket.

**Not chosen.** If a reserved term counted for ever, one that was abandoned would let every reader of the bucket pass for a node.

**Test.** `a_peer_with_no_key_gets_its_own_ping_back_and_nothing_is_relayed_for_it`, in the fleet's `peers.rs`. The tester's script takes six minutes, so it is not in CI.

**Cost.** While its fault lasts, such a node may join once in about five minutes, and be sealed again. A connection with no key lasts its full 2 s, where its first message used to end it.
