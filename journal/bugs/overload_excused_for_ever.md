# overload_excused_for_ever: the overload audit excused a node's seal for ever after any fault

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** By reading `overload_seals_nobody`.

**Cause.** It asked only whether a fault on that node had begun earlier.

**Fix.** The excuse ends `AFTERMATH_S` after the fault. The scene that `scripts/test` plays is still light; its real overloads are `greed.py everything`, the greedy tenant in the check of the promises, and the floods in `tests/repro`, which run there once they are mended.

**Test.** The forgery `a_busy_node_is_sealed` now comes after the last fault. The other scenes were not run with the new rule.

**Cost.** None.
