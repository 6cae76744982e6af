# s3_dates_round_up: a restore to a time dropped earlier writes if the store rounds its dates up

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** Behind a proxy that rounds `Last-Modified` up, as users report of S3, four restores to a time after 20 acknowledged writes dropped 1, 12, 10 and 4 of them. Every clock was right.

**Cause.** A stamp is the wall clock, held within what the last reading of the store's clock allows. The reading took its date for a time that had passed, so it moved right stamps up to a second forward.

**Fix.** A date may be a second off either way, so a wall clock within that is left alone. A stretch of doubted times begins a second earlier, to cover such stamps.
Expiry, leases and the age of keys only compare dates with dates, and to them a store that rounds up is one whose clock is a second ahead.
The other place that held a date against a wall clock was a restored fleet's cut-off for tokens, which could refuse one made just after the node began to serve. The node now waits until its own clock has passed the cut-off, for two seconds at most.

**Rejected.** Learning how the store rounds, from a reply's `Date` beside its `Last-Modified`: a proxy can set the first, and some reports say that only half of the dates are rounded up.

**Test.** `tests/repro/s3_dates_round_up.py`, and `a_right_clock_is_exact_whichever_way_the_store_rounds`.

**Cost.** If a node's clock is slow, its stamps can be two seconds early where they were one. No node can tell such a clock from a right one beside a store that rounds up. That is within what the manual promises.
