# revocation_takes_7_s: a node that missed the announcement honours a revoked token

**Status:** open. **Kind:** security (D77). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** A node that is cut off from its peers accepts a token for about 7 s after its revocation has been answered.

**Cause.** That node goes by its last read of the rules, which it polls.

**Test.** `a_node_that_missed_a_revocation_refuses_the_token_once_that_has_been_answered`, in the simulator, is expected to fail.
