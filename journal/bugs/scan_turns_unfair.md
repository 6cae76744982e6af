# scan_turns_unfair: one tenant's runaway queries failed every other tenant's cold reads

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** Beside 64 runaway queries, counting the rows of another tenant's database of 4 MB ended with 503 or 504.

**Cause.** The eight turns at scanning went to whoever came first, and a request kept its turn while it only computed.

**Fix.** That of [scan_and_writer_deadlock](scan_and_writer_deadlock.md). When no holder is idle, the tenant with the most turns gives one up if that evens the shares, or after 3 s to a tenant that has none (`protocol::scan::preempted`).
A scan counts for the tenant that woke its database, as its reads of the bucket do.

**Test.** `a_turn_is_taken_from_an_idle_scan_or_else_from_the_tenant_with_the_most` in `protocol/src/scan.rs`, and the neighbour in that bug's scenario.

**Cost.** As there.

**Attacked.** By reading only, which found nothing more.
