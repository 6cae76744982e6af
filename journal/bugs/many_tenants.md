# many_tenants: beside 180 greedy tenants, a calm one was refused far within its share

**Status:** fixed. **Kind:** broken promise (P6). **Found by** a run of `tests/audit/greed.py`.

**How it showed.** In `tests/audit/greed.py many_tenants`, on a node of 1 GiB, a tenant that held under 1 MiB was refused 128 KiB, in five runs of five. An equal share is over 3 MiB. One run of half the length, and one on 4 GiB, refused nothing.

**Cause.** The threshold leaves free an eighth of what each of the largest holders has. The first writers had half of the ledger, so 180 requests that grew together stopped at about 1 MiB each, and left next to nothing.

**Fix.** Large requests leave a 32nd of the ledger to small ones. That still left a request of 2 MiB refused. So a tenant within an equal share is now granted whatever is free, and otherwise waits in a queue (`scheduler/memory/owed.rs`):
for its body, its arrival, its SQL's heap, its open transaction and its commit. What the queue wants is granted to nobody else. While it lacks anything, tenants over their shares lose idle transactions, are checkpointed,
have slow clients cut short and have slow SQL ended.

**Test.** `very_many_requests_that_grow_together_leave_a_tenant_its_equal_share` and the two beside it in `protocol`, `slow_sql_over_its_tenants_share_is_ended_for_a_tenant_that_waits_for_its_own` in the engine,
and `a_tenant_within_its_share_waits_while_many_that_came_first_give_memory_back` in the simulator.

**Cost.** On a full node a small tenant's request can wait 8 s where it was refused, and gets 429 if nothing has come back by then. A tenant over its share can have a running statement ended with 429, and loses its transaction with it.
The shares are of requests and writes together, and neither can take the other's reserve. So if nearly all tenants want their whole shares for the same use, the last are still refused.

**What failed.** Granting an equal share regardless would overdraw the ledger: the process reached 997 of its 1,024 MiB in one run as it was.

**Attacked.** The waiting had brought [four bugs](waits_for_memory.md). All scenes of `greed.py` held once, and fourteen of `shares.py`. But in one of six runs of this scene the process reached 978 MiB, and the calm tenant got 429 fourteen times.
That near its limit the ledger shrinks until nothing is free, and two refusals did not wait: that of a request's head, and that of a body which was taken for a slow client's while it waited for memory.
The run kept no messages, so that these were the cause is inferred. Now a head that is owed is charged to its connection, and only a wait for the client counts as slow (`a_small_request_waits_while_the_process_is_at_its_limit`).
`a_tenant_waits_for_no_more_than_its_share_at_once` fails without its limit. By reading, a waiter holds no thread and no lock, but keeps the writer's turn if it has it. Transfers and WebSockets' buffers were still [refused without a wait](transfers_refused_at_once.md).
