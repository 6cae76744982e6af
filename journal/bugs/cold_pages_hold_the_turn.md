# cold_pages_hold_the_turn: scattered updates of a cold database never ended, and stopped its other writes

**Status:** fixed in part. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** An update of 1,000 scattered rows, in a database larger than the disk cache, got 504 however often it was sent. Small writes beside it got 429.

**Cause.** It paid a round trip for each page while it had the writer's turn, and no limit counted such waits.

**Fix.** A request that has waited 15 s for pages with the writer's turn, while another writer wants that, fails with 400 `TOO_MANY_COLD_PAGES`. One wait counts for at most a second, so a stall of the bucket
stays a retryable error. Writers wait up to 8 s longer behind holders that fetch pages, and so outlast it.

**Test.** `a_writer_that_keeps_another_waiting_for_too_many_cold_pages_fails_for_good`, in the engine's `transactions.rs`. It fails without the fix.

**Cost.** A new error code. A request that would have ended between its 15th and 20th second, or at a second try with a warm disk, now fails if it kept another writer waiting.
One that keeps nobody waiting still gets 504 at 20 s.

**What failed.** With the limit alone the small writes still got 429, since they gave up after 10 s. A limit below that would have refused bulk writes that take 9 to 14 s on a slow bucket, and succeed today.

**Attacked.** By reading only, which found nothing more.

**The test of what is left.** `a_writer_that_waits_for_cold_pages_keeps_no_other_waiting`, in the engine's `transactions.rs`, is expected to fail.
