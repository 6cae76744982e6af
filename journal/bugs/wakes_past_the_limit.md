# wakes_past_the_limit: when more databases wake than the bucket can take, some get 429

**Status:** open. **Kind:** false refusal, in an overload.

**How it showed.** In the simulator 300 tenants each asked for one sleeping database at once, of a bucket that takes ten writes a second. Those whose turn had not come within a request's time got 429, though none had asked for more than another.
A fleet whose memory is full gets there at half the rate, since [each wake then needs a sleep](too_many_small.md).

**Cause.** A claim is a conditional write of the database's own record, and the bucket's writes have a limit. Its queue is fair among tenants, so a tenant that asks for less than the others is served. When all ask for as little, some must wait.

**Fix.** None for a write: no commit may be acknowledged before its claim has landed, so 300 first commits need 300 writes, and 30 s. A read could be answered from a released record with no claim, which has not been built.

**Test.** `no_tenant_is_refused_its_only_wake_however_many_others_want_one`, in the simulator's `bucket_shares.rs`, is expected to fail.
