# abandonments_uncounted: the test of abandoned writes no longer showed that any was abandoned

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** `a1df532` made an abandoned statement look like any that runs out of time. The test then dropped its count of them, and passed over every error.

**Cause.** A client could no longer tell the two apart.

**Fix.** It can if its stream has a TEMP table, which goes with the abandoned connection. Each limit is now played with and without one, and more than three must be abandoned. The only error allowed is that of an opening which had no time, before any statement has run.

**Test.** `a_write_that_is_stopped_or_abandoned_anywhere_is_applied_whole_or_not_at_all`.

**Cost.** None.
