# fast_clock_drops_revocations: an edit through a node with a fast clock revived tokens

**Status:** fixed. **Kind:** security. **Found by** an independent tester.

**How it showed.** Any edit of the rules through a node whose clock was over a day ahead dropped the revocations of live tokens, for every node.

**Cause.** Revocations of expired tokens were dropped by that node's wall clock alone.

**Fix.** One is dropped only if the store's date on the node's own term record agrees. The records of operators' keys had the same mistake, in both directions: they now expire by the earlier of the two clocks, and are dated by the later.

**Test.** The simulator's `revocations.rs`, and `tests/repro/fast_clock_drops_revocations.py`.

**Cost.** One more read in each edit, beside the others. A store that dates no object leaves only the node's clock.
