# thief_outruns_revocation: a stolen operator's token could put off its own revocation

**Status:** fixed in part. **Kind:** security. **Found by** an attack on the fix of [rule_change_repeated](rule_change_repeated.md).

**How it showed.** In the simulator, with round trips of 100 ms, a thief kept changes of the rules under way at one node while its token was revoked through another. Beside 16 of them the revocation took up to 7 s.
Beside 64 it ended in 504 in one run of three. A thief that had filled the list of rules could also take each place that an operator freed for the revocation.

**Cause.** Every change is a swap of `policy`, and each editor was as likely to win it as any other.

**Fix.** A revocation that loses a swap, [is slow](revocation_never_announced.md), or finds the list full, is announced to every peer. Each then refuses that token's changes with 503, and its keyed lifts of quarantines, which swap `rules/replies` as a change does. That lasts until the token or its revoker has been revoked, or for a minute.
The thief gains nothing by announcing revocations of its own, since it could as well make them, and does not know a new token's id. Two tokens that revoke each other still race.
A node that hears from under half of its peers may have missed the news, so there a token begins one change in every 16 round trips to the bucket. `policy/revoking.rs` has both.

**Test.** In the simulator's `tenants.rs`: `so_is_one_that_sends_hundreds_of_changes_at_once`, `so_is_one_that_sends_revocations_through_every_node`, `so_is_one_whose_node_hears_from_no_peer`
and `so_is_one_that_keeps_the_list_of_rules_full`. Each fails without the fix. `of_two_tokens_that_revoke_each_other_one_is_left` guards against a deadlock that it could bring.
Beside 1,000 requests on 24 nodes, a revocation took at most 1.7 s in 6 seeds. Beside 300 on three nodes, of which one was cut off, it took at most 4.7 s in 40.

**Cost.** Protocol: one message between nodes, which an older build does not heed. Nothing is stored, and a change that meets no other costs what it did. A lift now asks the peers first, as a change does. After a revocation that failed, its token can change no rule for a minute.
A node that is cut off, or whose only peer has just died, takes about a dozen changes from one token in 20 s.

**What failed.** The announcement alone left the thief a node that was cut off from its peers.

**Limits.** If a partition leaves the thief many nodes that the revoker's cannot reach, the revocation must be sent to one of those. Of several stolen tokens, each must be revoked within a minute of the others.
Removing the key that signed them takes no swap.

**Attacked.** An operator whose only admin token had been stolen, and who revoked it with itself, was still outrun: nothing was announced for that. On real nodes it got 504 in one run of two. It is now announced like any other, and took under 2 s in five
(`so_is_one_whose_token_is_the_only_one_that_the_operator_has`, which failed before). `so_is_one_that_sends_nothing_but_lifts` fails without the check on lifts alone.
In the simulator, three stolen tokens on three nodes were revoked together within 3 s. One after another they took up to 30 s, with one 504. But a stolen token that is left can reinstate the others, so for several the key should be removed.
A thief on a node that could call its peers, and not be called, was revoked in a second. On real nodes with one of the released build among them, the message harmed nothing, and a thief on that one put its revocation off for 9 s.
By reading: a thief can hold back only a token whose id it knows, which it could as well revoke.

**The test of what is left.** `so_is_one_whose_side_of_a_partition_has_most_of_the_nodes` and `two_stolen_admin_tokens_can_be_revoked_one_after_the_other`, in the simulator, are expected to fail. With five of nine nodes on the thief's side, a revocation that needs 0.8 s took up to 15 s, and once ended in 504.
