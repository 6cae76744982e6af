# heads_refused_at_once: a request with no memory for its head gets 429 without the usual delay

**Status:** open. **Kind:** wasted work under overload.

**How it showed.** In `greed.py everything`, whose clients retry at once, up to 3,441 refusals in a run came in under a second. One run had 25,962 refusals in all, which were not timed. The calm tenant was answered within 0.9 s in each.

**Cause.** A request is charged to its tenant when its head has come. If the tenant or the database is past the threshold, the refusal is sent as soon as the body has been discarded.

**Why it is open.** No fix has been built. A refusal that waited would be paid for by its connection, so one tenant could get a proxy's cut.
It could be treated as a surplus request is, with a delay on HTTP/1 and a refused stream on HTTP/2. Nothing is executed, and the reply has `Retry-After`.

**Test.** `a_head_that_is_refused_is_told_no_sooner_than_any_other` in `full_memory.rs` is expected to fail.
