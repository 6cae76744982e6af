# fast_clock_drops_revocations: an edit through a node with a fast clock revived tokens

**Status:** fixed. **Kind:** security. **Found by** an independent tester, by reading.

**How it showed.** Any edit of the rules through a node whose clock was over a day ahead dropped the revocations of live tokens, for every node.

**Cause.** Revocations of expired tokens were dropped by that node's wall clock alone.

**Fix.** One is dropped only if the store's date on the node's own term record agrees.

**Test.** `an_edit_through_a_node_whose_clock_is_ahead_drops_only_the_revocations_of_expired_tokens`.

**Cost.** One more read in an edit that has something to drop. A store that dates no object leaves only the node's clock.
