# wakes_past_the_limit: when more databases wake than the bucket can take, some get 429

**Status:** open. **Kind:** false refusal, in an overload. **Found by** someone who showed it in the simulator; it is not recorded who.

**How it showed.** In the simulator 300 tenants each asked for one sleeping database at once, of a bucket that takes ten writes a second. Those whose turn had not come within a request's time got 429, though none had asked for more than another.
A fleet whose memory is full gets there at half the rate, since [each wake then needs a sleep](too_many_small.md).

**Cause.** A claim is a conditional write of the database's own record, and the bucket's writes have a limit. Its queue is fair among tenants, so a tenant that asks for less than the others is served. When all ask for as little, some must wait.

**Fix.** None is possible for a write. A database is owned only through a swap of its own record, and no commit may be acknowledged before that has landed. So *n* first commits need *n* writes,
a bucket that takes *w* a second can answer at most 20*w* of them in a request's 20 s, and the rest must be told to come back. Here an equal share is one write in 30 s, so each tenant that is refused has asked for more than its share.
The refusal changes nothing, and one that is sent again is served in its turn.

A read could be answered from a released record with no claim. That is a second way to serve a database, with streams and batons that have no owner, and has not been built.
No attempt was made, because no part of it is small. Every request runs in an open database, which has an epoch, an output gate and a read lease. Without a claim it needs a read of the record for each request, a new answer to a layer that is merged away
under a running statement, and a way to start again as a claim once SQLite finds that the request writes or keeps its stream. A mistake in any of those is a stale read, where this is a 429 that can be sent again. Writes would be refused as before.

**Test.** `no_tenant_is_refused_its_only_wake_however_many_others_want_one`, in the simulator's `bucket_shares.rs`, is expected to fail.
`first_commits_past_the_buckets_limit_are_refused_and_then_served` shows that no tenant starves.

**Attacked.** The proof was checked by reading. It stands for writes, as long as a database is owned through its own record. It does not cover the test that is expected to fail, whose requests are all reads.
For those a fix is possible, and none has been tried.
