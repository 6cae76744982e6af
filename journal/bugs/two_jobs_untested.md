# two_jobs_untested: nothing tested that a database gets only one job of maintenance in a round

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** `fff7983` stopped a database from being put to sleep and checkpointed at once, which had made its node give up its term. Its scenario passed without the fix too, and was dropped.

**Cause.** The rule was two lines inside a function that needs a whole node, and the scenario seldom made both jobs due in one round.

**Fix.** The rule is now `maintenance::one_job_each`, in `protocol`. Nothing behaves differently.

**Test.** `a_database_that_is_wanted_for_its_memory_is_not_checkpointed_too`. It tests the rule, and not that the node calls it.

**Cost.** None.
