# idle_sockets_are_a_backlog: a node takes more of a tenant's WebSockets than it will run requests for

**Status:** open. **Kind:** availability, of that tenant alone.

**How it showed.** One tenant opened 3,500 sockets to a node of 512 MB, each with a short request a second. Its requests then got `OVERLOADED`, though next to none was under way. With 1,000 all were answered.

**Cause.** Each socket is charged 32 KiB as a request, up to the threshold. A request is let in only while its tenant's others hold less than is free, which by that sum is about 2,000 sockets.
Past that, [long bodies and messages](unfinished_bodies_collapse.md) for other nodes' databases are refused there too.

**Why it is open.** No fix has been built. Refusing sockets sooner would halve how many a node can take, though their short requests for other nodes' databases do work.
Leaving them out of the backlog needs a count of its own, and still some room below the threshold. The refusal is clear, and ends when sockets are closed.

**Test.** `the_sockets_that_a_tenant_is_granted_leave_room_for_their_requests`, on the ledger, is expected to fail.
