# idle_sockets_are_a_backlog: a node took more of a tenant's WebSockets than it would run requests for

**Status:** fixed. **Kind:** availability, of that tenant alone.

**How it showed.** One tenant opened 2,500 sockets to a node of 512 MB. All of its requests then got `OVERLOADED`, though next to none was under way. With 1,000 all were answered.

**Cause.** Each socket is charged 32 KiB as a request, up to the threshold. A request was let in only while its tenant's others held less than is free, which by that sum is about 2,000 sockets.

**Fix.** The ledger counts sockets. What they hold when idle counts an eighth in the backlog, since the threshold is eight times what is free. That leaves a backlog the same room to run as it has without them.
And once a tenant's sockets take a sixteenth of the ledger, a new one is held to three quarters of the threshold, or is closed with 1013. Of 5,000 sockets that node now takes 3,625, and answers a request on each.

**Test.** `the_sockets_that_a_tenant_is_granted_leave_room_for_their_requests`, on the ledger, for one database and for a thousand. That a real socket is counted was checked only on a real node, as above.

**Cost.** That node took 3,753 sockets before, and answered none. One database can have up to a quarter fewer than it could.

**What failed.** Nothing. Merely refusing sockets at the old limit would have halved their number.
