# idle_sockets_fill_the_node: the idle WebSockets of twenty tenants got another refused

**Status:** fixed. **Kind:** broken promise (P6). **Found by** an attack on the fix of [idle_sockets_are_a_backlog](idle_sockets_are_a_backlog.md).

**How it showed.** Twenty tenants opened 4,552 sockets to a node of 512 MiB, and sent nothing more. A calm tenant's write of ten bytes then waited 8 s, and got 429.

**Cause.** Sockets are charged as requests, but do not end by themselves, and a tenant with under a sixteenth of the ledger is granted whatever is free. Nothing took that back in time: an idle socket was looked at every 30 s.
Nor would it have been closed then. An equal share includes the reserve for writes, so tenants that are all within theirs can fill what requests may have.

**Fix.** While a tenant waits for memory that it is owed, all sockets are woken once a second. Those of a tenant whose sockets have over its share are closed with 1013, until one share is free.
If all sockets together have over a third of the ledger, each tenant is held to an equal part of what requests can have, which is less.
Each stops being charged as it begins to close, since its client may take 10 s to part.

**Test.** `idle_sockets_give_back_what_another_tenant_is_owed_and_no_more` in `full_memory.rs`, and `sockets_that_fill_the_node_give_way_although_no_tenant_is_over_its_share` on the ledger.
On the real node a sixth of the sockets were closed, and the calm tenant's writes of up to 1 MB were answered within 0.8 s.

**Cost.** A socket that is closed loses its transactions.

**What is left.** On a full node where sockets have over a third of the ledger, a tenant can lose some once they take about three quarters of its share, even if it is another's requests that took the rest.
The shares of requests add up to more than requests can have, so when sockets alone fill the node, someone within its share must go without. `nor_when_the_sockets_of_others_have`, on the ledger, is expected to fail.

**What failed.** Counting a socket as its 32 KiB alone. Its connection pays 4 KiB more, so too few were closed, and writes of 300 KB were still refused.

**Since then,** an idle socket has no read buffer, and fits in what any connection may hold. So it is no longer charged to its tenant, and the count of sockets, the rules above and their four tests on the ledger are gone.
Only a socket that holds over 4 KiB of stored SQL or messages gives way, and only as any slow client does. The tests are `idle_sockets_take_nothing_of_a_share_and_none_is_closed_on_a_full_node`, and the first above, whose sockets now store SQL.
