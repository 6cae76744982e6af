# revocation_forestalled: a thief revoked its own token first, for a time that had passed

**Status:** fixed. **Kind:** security. **Found by** [an attack on revocation and refusals](../attack-on-the-sandbox-and-revocation.md).

**How it showed.** On real nodes, an operator revoked its only admin token with that token, while a thief kept changing the rules. Once [its changes got 503](thief_outruns_revocation.md), the thief revoked the token too, with an expiry in 1970.
It won in four runs of four. The operator was told that the token had been revoked, and so it was, until the next change of the rules dropped that revocation.
Or the thief could fill the list of rules. The revocation was then refused, and its announcement kept the operator from making room.

**Cause.** A token that is being revoked by itself may go on revoking itself, since the operator's request cannot be told from the thief's. The expiry was taken on trust, and a full list had no place for either.

**Fix.** A token's revocation of itself lasts at least until the expiry that the token bears. It may also take one place beyond the list's limit, which no other change can.

**Test.** `a_token_cannot_revoke_itself_for_less_than_its_life`, and the simulator's `a_token_can_revoke_itself_though_the_list_of_rules_is_full`. Each fails without its fix.

**Cost.** The list may hold 10,001 rules, which earlier builds read and can shorten. A node of an earlier build still takes the thief's expiry.

**What failed.** Nothing.
