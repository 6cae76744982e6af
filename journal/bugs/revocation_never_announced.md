# revocation_never_announced: a thief with 16,000 changes under way put its revocation off for 99 s

**Status:** fixed. **Kind:** security. **Found by** [an attack on revocation and refusals](../attack-on-the-sandbox-and-revocation.md).

**How it showed.** On two real nodes of a crowded machine, a revocation took 12 s beside 4,000 of the thief's changes, and 99 s beside 16,000.

**Cause.** It was [announced](thief_outruns_revocation.md) only once it had lost a swap. Its reads waited behind the thief's, so it could run out of time before it had tried one.
Nor did an announcement hold back keyless lifts and recounts, which read the rules through the same queue.
And nothing bounded how many of an operator's requests were at the bucket at once. Each makes several, which go ahead of every queue.

**Fix.** A node runs four of one token's changes and lifts at a time, and [four of its recounts](operators_outgrow_the_node.md). The rest wait for up to 15 s, are judged again at their turn, and cost the bucket nothing meanwhile.
A token's revocation of itself has a queue of its own, for an operator who has only the stolen one. And a revocation that has not ended after 2 s is announced too. Its token's lifts and recounts are then refused.

**Test.** In the simulator's `tenants.rs`, `thousands_of_a_thiefs_requests_crowd_no_revocation_off_the_link` takes 18 s without the bound, and `a_revocation_that_never_gets_as_far_as_a_swap_holds_its_thief_back` fails without the announcement.
On two real nodes with the `cloud` bucket, beside 16,000 changes, the command took 16 s without the bound, and at most 1.5 s in four runs with it.

**Cost.** An operator who sends one node more changes at once than it can make in 15 s gets 503 for the rest. While the bucket is slow, a revocation costs one message to each peer. So does a late copy of one, which then keeps a reinstated admin token from changing rules for a minute.

**What failed.** The announcement alone. What the thief had under way still ran for its 20 s, and beside 16,000 changes the command once took 45 s.
