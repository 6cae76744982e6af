# large_messages_hang: a node that only large messages did not reach kept its databases

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** In the audit's `large-messages-between-peers-hang`, databases once waited just over 20 s. In the simulator, where small messages pass a large one that is held, a call of 2 KB was never answered.

**Cause.** Pings are small, so they vouched for a node that no real call reached. It was sealed only if large calls happened to block its watchers' connections for long enough.

**Fix.** When a call is overdue, one ping is padded to its size, within 10 to 60 KB. If that has no answer in 4 s, so are all pings to that peer, and their answers (`protocol::padding`). The rest is as for any cut: a relay if only one link is at fault, and otherwise a seal.
The caller tells the first watchers, who may have no large call of their own. The sides are counted with the same padding, so a node whose own path is at fault blames nobody. A node that was sealed as cut off joins again only once padded pings reach it.

**Test.** `a_node_whose_large_messages_hang_is_sealed_and_stays_away_until_they_pass`, which fails without the fix, and `a_node_whose_large_messages_hang_blames_no_peer`.

**Cost.** Up to one padded ping in 3 s to each peer that has calls running for over a second. A node whose link to its peers is [very narrow](very_narrow_peer_link.md) may now be sealed. Two messages between peers have changed, and one is new.
A path that passes 60 KB, or 10 KB of a reply to a small call, and holds only more, is not noticed. Messages travel in parts of 64 KB inside TLS, so only a proxy that counts a connection's bytes could do that.

**Attacked.** The first fix padded every ping at once, and brought [padding_fills_the_link](padding_fills_the_link.md). It also kept out any node that had lost a term, so a fleet whose
large messages all hung shrank to one node: `a_node_that_lost_its_term_joins_again_though_everyones_large_messages_hang`.
