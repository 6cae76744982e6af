# stall_excused_refusals: the lab excused a quick refusal because the bucket was stalled

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** By reading `had_no_bucket` in the lab's check of P5.

**Cause.** It was meant for an attempt that timed out in a stall, but asked only how little unstalled time the attempt had. A 503 that came at once has little.

**Fix.** It excuses only a timeout.

**Test.** `a_stall_that_left_an_attempt_under_a_second_excuses_no_refusal`. It was not run against the old check.

**Cost.** None.
