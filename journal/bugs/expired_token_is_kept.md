# expired_token_is_kept: a node kept credentials that the store refused

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** After a suspension in which its token expired, a node stayed out and asked for no other.

**Cause.** The source caches credentials by a clock that stops in a suspension, and nothing acted on a refusal.

**Fix.** A 400, 401 or 403 from the store has the source replaced by one with an empty cache, at most every 5 s. The old credentials are used until new ones come.

**Test.** `tests/repro/expired_token_is_kept.py`.

**Cost.** While a policy refuses some request, the credential service is asked up to every 5 s.
