# proxy_repeat_refused: behind a proxy that retries, the Python client said "nothing was applied" of a write that was

**Status:** fixed for a damaged database; open for a repeat that is refused for its token or for load. **Kind:** wrong answer. **Found by** a tester of the promises, and repeated by another.

**How it showed.** A load balancer tried another node when a connection broke. The first copy had committed. The second met a garbled record, or a token that had been revoked meanwhile, and the client raised `Rejected`.

**Cause.** Such a refusal says only that this copy was not executed. The client allows for its own earlier attempts, but knows of no others.

**Fix.** `DAMAGED` raises `OutcomeUnknown`, for anything that may write.

**Test.** `test_the_refusal_of_a_proxys_own_repeat_is_not_taken_for_the_first_copys`, in `clients/python/tests/test_retries.py`. Its case for a token is expected to fail.

**Cost.** A query of a damaged database raises `OutcomeUnknown` too, since the client does not read SQL.

**What is left.** A 401 or 403 for the token, and 429 or 503 until the deadline, for which a command exits 5 too. The client gets the same bytes whether or not a proxy sent a copy before, so it cannot tell.
Nor can the node, which gives those answers just when it may not or cannot reach the database that has the key. The only way to be right would be to call each of them an unknown outcome.
That would take `Rejected`, `Blocked` and `RateLimited` from everyone, and was not done.
