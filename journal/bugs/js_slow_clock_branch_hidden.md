# js_slow_clock_branch_hidden: a slow clock's branch was acknowledged and never shown

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A worker 5 s slow branched from an earlier checkpoint. Its checkpoints sorted before the old branch.

**Cause.** A new id was compared only with its parent's.

**Fix.** The save of a run or an update expects its id to be the greatest of its namespace.

**Test.** `tests/repro/js_slow_clock_branch_hidden.py`.

**Cost.** One more statement in a save.
