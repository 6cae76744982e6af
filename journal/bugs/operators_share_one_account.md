# operators_share_one_account: a thief's unfinished bodies got its revocation refused

**Status:** fixed in part. **Kind:** security. **Found by** [an attack on revocation and refusals](../attack-on-the-sandbox-and-revocation.md).

**How it showed.** On a real node of 512 MB, a stolen admin token kept 6,000 changes of the rules waiting for the last byte of their bodies. Each revocation by another token got 429, and the command gave up after a minute.
Beside 1,500 larger ones, 11 of 20 had their connections cut and the rest got 429.

**Cause.** All operators' bodies were charged to one account, and their connections to one tenant. So the operator was refused as the largest holder.

**Fix.** On the fleet's routes, each token has an account of its own, for both. That left an admin token its thousands of databases, each a tenant with a share, and beside those 13 of 20 revocations still got 429.
So a rule's body that states a length of up to 1 KiB needs no room in the ledger. What its connection is charged for the request covers it.

**Test.** `one_operators_unfinished_bodies_get_no_revocation_of_anothers_refused` and `a_revocation_is_taken_by_a_node_that_stays_full`. Each fails without its fix. `one_operators_connections_get_no_revocation_of_anothers_cut` covers the connections.
On real nodes, ten revocations of ten then succeeded beside 6,000 such bodies, for rules or for as many databases.

**Cost.** None that was measured.

**Limits.** An operator who has only the stolen token shares its connections' account with the thief, so they may be cut.

**What failed.** The accounts alone, as above.

**The test of what is left.** `nor_do_a_thiefs_if_the_operator_has_only_the_stolen_token` is expected to fail.
