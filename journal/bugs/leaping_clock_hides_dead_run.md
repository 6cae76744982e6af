# leaping_clock_hides_dead_run: a lease that was granted as its node's clocks leapt did not come due

**Status:** fixed. **Kind:** broken promise. **Found by** [an independent tester](../testers-of-timers-and-wills.md).

**How it showed.** In a run among faults, one lease of 3 s never came due. It had been granted within a second of a leap of its node's steady clocks.
Alone, none of ten such leases came due in 80 s, even through a node whose clocks had always been right.

**Cause,** going by its fix. Its due time was reckoned from the store's clock, as the node had carried that forward on its steady clock.

**Test.** The script of this name. Its control has no leap.
