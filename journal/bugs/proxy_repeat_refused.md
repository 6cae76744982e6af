# proxy_repeat_refused: behind a proxy that retries, the Python client said "nothing was applied" of a write that was

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the promises, and repeated by another.

**How it showed.** A load balancer tried another node when a connection broke. The first copy had committed. The second met a garbled record, or a token that had been revoked meanwhile, and the client raised `Rejected`.

**Cause.** Such a refusal says only that this copy was not executed. The client allows for its own earlier attempts, but knows of no others.

**Fix.** A client says "nothing was applied" only with proof: the owner refused the request and bound its key, or no node can take those bytes, or no proxy carried it.
For the last, a refusal names both ends of its connection, and the client compares them with its socket's. Any other refusal is an unknown outcome, with its cause.

**What was weighed.** Calling every refusal of a token unknown is simpler, but would take `Blocked`, `RateLimited` and exit code 4 from programs that have no proxy, and gain them nothing.
An exception that is both `Blocked` and `OutcomeUnknown` would keep their handlers running, but on a belief that is false.

**Tests.** `test_the_refusal_of_a_proxys_own_repeat_is_not_taken_for_the_first_copys` in Python, whose case for a token was an expected failure;
`a_refusal_says_that_nothing_applied_only_if_no_proxy_can_have_sent_another_copy` for the commands; and `retries.test.ts`.

**Attacked.** A proxy sent every request to two nodes, and suspended the tenant in between. Python, TypeScript and the commands each reported an unknown outcome for a write or a `COMMIT` that had applied.
By reading, one case is left: after `KEYS_LOST` a client takes a new key although a proxy's earlier copy may have applied. That needs [damage and a restore](keys_lost_with_damage.md) within one call.
To refuse instead would keep every command behind a proxy from writing for twenty minutes after a restore.

**Cost.** Behind a proxy or address translation, a query with an expired token is an unknown outcome too, since no client reads SQL. `fetch` hides its socket, so in TypeScript that is always so.
