# remembered_replies: the last replies of ended streams filled the ledger, and other tenants were refused

**Status:** fixed. **Kind:** broken promise, crash. **Found by** the review of `b536d18`.

**How it showed.** A read-only token ended thousands of transactions with replies of half a megabyte, each of which was kept for 30 s.

**Cause.** Their charge could not be refused.

**Fix.** It can, and the reply is then forgotten. That is as safe as it is for a larger one: if the request wrote, the node has its reply.

**Test.** `the_last_replies_of_ended_streams_are_kept_only_within_the_share` in the engine's `memory.rs`, seen to fail without the fix.

**Cost.** For a tenant past its share, the repeat of a request that ended a transaction with no writes gets `TRANSACTION_LOST` in place of its first reply.

**Attacked.** By reading; nothing found.
