# guest_takes_the_streams: a guest's idle streams got other tenants' transactions refused

**Status:** fixed. **Kind:** broken promise. **Found by** the review of `b536d18`.

**How it showed.** A guest held all of a database's 128 streams with TEMP tables, and the owner's only BEGIN got 429.

**Cause.** The places went to whoever came first.

**Fix.** When they are all taken, the tenant that holds the most is refused, or loses its idlest stream to one that holds at least two fewer. The half that readers may have is counted for each tenant.

**Test.** `the_tenant_that_holds_the_most_streams_makes_room_for_another` in the engine's `limits.rs`, seen to fail without the fix.

**Cost.** A tenant with more than an equal share of the streams can lose one, and is told as for any other loss.

**Attacked.** With the readers' half counted for each tenant, the read-only tokens of many tenants could take every place, and refuse a writer that used to have room. A writer now ends a reader's idle stream while readers have over half. `readers_of_many_tenants_leave_half_the_streams_to_writers` failed before.

That test was seen to fail again by another hand. By reading, a writer ends a reader's stream even if it holds more itself, but only while readers have over half.
