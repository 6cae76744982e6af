# dead_sealer_replaced_late: a sealed node is late to replace the survivor of a split

**Status:** open. **Kind:** broken promise (P5). **Found by** an independent tester.

**How it showed.** Of two nodes with a broken link, one sealed the other and was then killed, with 0.5 s added to the bucket. The other served after 19.1 to 22.9 s, late in four runs of five. `76f49bab` takes 16 to 17.6.

**Cause.** The fix of [sealed_side_seals_the_survivor](sealed_side_seals_the_survivor.md) looks at the sealer's log only after it has waited out that node's renewals.

**A fix to try.** The look could run beside the wait. None has been tried.

**Test.** None in the repository.
