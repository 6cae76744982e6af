# upgrade_misses_a_frozen_node: `roost upgrade` does not wait for an earlier node that is frozen

**Status:** open. **Kind:** broken promise (N83, N84). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** First by reading. In the simulator the upgrade is held up until the frozen node's peers have sealed it, and then goes ahead.

**Cause.** It looks only for open terms, and the bucket cannot tell a frozen node from a dead one.

**Test.** `a_node_of_the_earlier_build_that_is_frozen_holds_the_upgrade_up`, in the simulator's `upgrade.rs`, is expected to fail. None shows the conversion's case, since the simulator has no node of format 1.
