# failed_save_looks_idle: a thread was idle though its tool had run unsaved

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A LangGraph worker was cut off for its whole deadline, just after an approved node had paid. The link came back, and the run released its lease. The thread was then "idle" and never came due, and a copy of the answer paid again with no error.

**Cause.** A run released its lease however it ended.

**Fix.** In both savers, a run that fails because the fleet did not answer, or stayed busy, lets its lease lapse. That is what already happened if the release was lost too. The thread is then "died": it refuses a `Command`, and comes due.

**Test.** `test_a_run_whose_result_was_not_answered_leaves_its_lease_to_lapse`, and its twin in `leases.test.ts`.

**Cost.** Such a thread can be resumed only once its lease has lapsed, 30 s by default. A run whose save is refused for good, as by a quota, still releases: each recovery would run the tool and be refused again.
