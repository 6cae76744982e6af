# greed_passed_a_dead_node: `greed.py` said "holds" with its node frozen

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** The node was stopped with SIGSTOP before the attack had one answer, and the scene passed.

**Cause.** Requests that were unanswered at the end were cancelled and never counted. Nothing read the results inside a 200, or asked whether the attack had done anything. A pattern that matched no scene passed too.

**Fix.** The attack goes on until every calm request has ended. Each must get 200 within 20 s, with the right count of rows. The greedy must be both served and refused, except in the scenes that say otherwise. A pattern that matches nothing is an error.

**Test.** By hand: with the node stopped as the attack began, `everything` now fails, with 16 calm requests unanswered.

**Cost.** None.

**Attacked.** By reading: every condition is an addition. The three scenes that need no ending never read one, so they would still pass if their attack did nothing.

The scene `files`, which `scripts/test` does not play by itself, then failed on a crowded machine, since none of its imports ended in time. [The machine was too slow](../fault-tests-after-the-fixes.md#at-19f6f64), and the scene held in four later runs.
