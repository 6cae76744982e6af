# listing_outlasts_20_s: a listing took 28 s to fail

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** With over four listings of one sender, while the bucket stalled.

**Cause.** The wait for a turn and the work each had a limit of their own.

**Fix.** A listing, an outline and the listing of a recount have one deadline, taken at arrival.

**Test.** `tests/repro/listing_outlasts_20_s.py`, and `a_crowd_of_listings_and_outlines_is_answered_in_time_while_the_bucket_stalls` in the simulator.

**Cost.** A listing that has waited long returns a shorter page.

**What is left.** The measuring that follows a recount's listing is long work, and has 20 s for each step.
