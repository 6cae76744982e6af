# idle_sockets_are_a_backlog: a node took more of a tenant's WebSockets than it would run requests for

**Status:** fixed. **Kind:** availability, of that tenant alone. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** One tenant opened 2,500 sockets to a node of 512 MB. All of its requests then got `OVERLOADED`, though next to none was under way. With 1,000 all were answered.

**Cause.** Each socket is charged 32 KiB as a request, up to the threshold. A request was let in only while its tenant's others held less than is free, which by that sum is about 2,000 sockets.

**Fix.** The ledger counts sockets. What they hold when idle counts an eighth in the backlog, since the threshold is eight times what is free. That leaves a backlog the same room to run as it has without them.
And once a tenant's sockets take a sixteenth of the ledger, a new one is held to three quarters of the threshold, or is closed with 1013. Of 5,000 sockets that node now takes 3,625, and answers a request on each.

**Test.** `the_sockets_that_a_tenant_is_granted_leave_room_for_their_requests`, on the ledger, for one database and for a thousand. That a real socket is counted was checked only on a real node, as above.

**Cost.** That node took 3,753 sockets before, and answered none. One database can have up to a quarter fewer than it could.

**What failed.** Nothing. Merely refusing sockets at the old limit would have halved their number.

**Attacked,** on real nodes of 512 MiB, with up to 7,500 sockets from 1, 4 and 20 tenants, on 1 to 500 databases each. Beside one tenant or four, a calm tenant's writes of up to 1 MB were answered at once, and no node passed 135 MiB.
Beside twenty it was refused, since their sockets [took all the memory for requests](idle_sockets_fill_the_node.md). That is mended.
When a tenant went on asking for thousands of sockets, and left the refused ones open, some of its connections ended with no farewell. By reading, each refused one is charged 52 KiB for 10 s, and the largest holder's are cut.
Also by reading: a second hello moves the count with the charge, and a socket gives both back however it ends.

**Since then,** idle sockets are [not charged to their tenant](idle_sockets_fill_the_node.md) at all, and this fix and its test are gone.
