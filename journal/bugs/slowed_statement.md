# slowed_statement: a statement that others' SQL has slowed is stopped as a runaway

**Status:** open, and narrowed. **Kind:** wrong answer.

**How it showed.** In the simulator, a query of under half a second shared one thread with the runaways of 100 tenants, and got `SQLITE_INTERRUPT`, which clients do not retry.

**Cause.** [The limit of 15 s](runaways_near_their_limit.md) counts waits for a thread, whoever had it.

**Fix.** It no longer stops a statement that has run for less than a second. That one is answered, or gets 504 and may be sent again.
One that needs between 1 and 10 s, and does not get them within 15, still fails for good.

**Test.** `a_cheap_query_is_not_taken_for_a_runaway_however_long_it_waits` in the simulator's `cpu.rs` failed before the fix.
`a_query_of_several_seconds_is_not_taken_for_a_runaway` is expected to fail.

**Cost.** With over 20 runaways for each thread, they get 504 again.

**What failed.** With 3 s in place of one, eight runaways on one thread got 504. Nothing tells a runaway from a slow query before it has had its time.

**Attacked.** By reading only, which found nothing beyond the stated cost.
