# too_large_step_stays_open: a step was told that its transaction was rolled back, and that could still commit

**Status:** fixed. **Kind:** wrong answer, brought by the fix of [largest_requests](largest_requests.md). **Found by** an attack on the fix of [largest_requests](largest_requests.md).

**How it showed.** By reading, and then in the engine. A step whose body nearly filled what one request may hold got 413 `TOO_LARGE_FOR_NODE`, which says that its transaction is rolled back. A `COMMIT` with the same baton then committed the earlier steps.

**Cause.** A request pays for its stack before it takes its stream's connection. A refusal there left the stream as it was, which is right for a 429 alone.

**Fix.** A request that is too large for good first takes its stream, and drops it with the refusal, as when its SQL is refused later. So a repeat of a step that has run also gets its first reply.

**Test.** `a_step_that_cannot_begin_loses_its_transaction_only_if_it_is_too_large_for_good` in the engine, whose `COMMIT` succeeded before the fix.

**Cost.** None.

**What failed.** Nothing else was tried.
