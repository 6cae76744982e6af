# old_seeds_guard_nothing: the simulator's "seeds that have failed" no longer play those failures

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** A die was added to the plan, so each seed plays another run.

**Cause.** Any change to the node or to the plan does that.

**Fix.** The test says so. They stay as 41 more seeds, and a mended bug is guarded by its scenario.

**Test.** None.

**Cost.** None.
