# unshared_resources: the disk's cache has no shares

**Status:** open. **Kind:** one tenant harms another. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** First by reading. In the simulator, a tenant that needs a quarter of the disk loses its pages to one that scans seven databases.

**Cause.** Eviction weighs databases, and knows no tenants. Clients' bandwidth and the parsing of large WebSocket messages have no shares either.

**Test.** `a_tenant_that_needs_a_quarter_of_the_disk_keeps_it_beside_one_that_wants_it_all`, in the simulator's `cold_pages.rs`, is expected to fail. The other two show only as speed on real nodes, which no test judges.
