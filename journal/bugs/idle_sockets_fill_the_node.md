# idle_sockets_fill_the_node: the idle WebSockets of twenty tenants got another refused

**Status:** fixed. **Kind:** broken promise (P6).

**How it showed.** Twenty tenants opened 4,552 sockets to a node of 512 MiB, and sent nothing more. A calm tenant's write of ten bytes then waited 8 s, and got 429.

**Cause.** Sockets are charged as requests, but do not end by themselves, and a tenant with under a sixteenth of the ledger is granted whatever is free. Nothing took that back in time: an idle socket was looked at every 30 s.
Nor would it have been closed then. An equal share includes the reserve for writes, so tenants that are all within theirs can fill what requests may have.

**Fix.** While a tenant waits for memory that it is owed, all sockets are woken once a second. Those of a tenant whose sockets have over an equal part of what requests can have are closed with 1013, until one share is free.
Each stops being charged as it begins to close, since its client may take 10 s to part.

**Test.** `idle_sockets_give_back_what_another_tenant_is_owed_and_no_more` in `full_memory.rs`, and `sockets_that_fill_the_node_give_way_although_no_tenant_is_over_its_share` on the ledger.
On the real node a sixth of the sockets were closed, and the calm tenant's writes of up to 1 MB were answered within 0.8 s.

**Cost.** On a full node a tenant can lose sockets, and the transactions on them, once they take about three quarters of its share. Any tenant that waits for memory can bring that about, whoever has filled the node.

**What failed.** Counting a socket as its 32 KiB alone. Its connection pays 4 KiB more, so too few were closed, and writes of 300 KB were still refused.
