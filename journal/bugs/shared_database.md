# shared_database: a guest can get another tenant of the same database refused

**Status:** fixed for the writer's turn, recent commits, kept replies, old snapshots and threads; open for what is listed below. **Kind:** broken promise. **Found by** someone who showed it in the simulator; it is not recorded who.

**How it showed.** In the simulator a guest left 256 MB of replies in a database, and another tenant's writes to it got 429 until those expired. Or twenty of the guest's streams queued for the writer's turn and then sat idle in their transactions,
and the other tenant's write ran out of time behind them.

**Cause.** A database has one bound on what its successor must read, and one queue for its writer's turn. Neither asked whose the load was.

**Fix.** The tenant that has most of the commits or the replies is refused at 256 MB, and the others only at 384 MB. Tenants that wait for the writer's turn get it by round robin.

**Test.** `a_guest_that_fills_a_database_with_replies_is_refused_and_its_other_tenant_is_not` and `a_guests_queue_of_idle_transactions_keeps_no_other_tenant_from_writing`, in the simulator's `memory.rs`.

**Cost.** A failover of a database with several tenants may have half as much again to read. Its writers are served in order of arrival only within a tenant.

**Mended later.** Each tenant of a database has its own allowance of old snapshots, and of threads for slow SQL: `a_guests_snapshots_end_no_other_tenants_transaction` and `a_guests_stuck_statements_keep_no_other_tenant_from_a_thread`, in the engine.
So a database with several tenants can keep more of both, within their shares of the node.

Nothing stored says whose a reply is, so after a sleep, a move or a failover they all counted as the waker's. They now count as nobody's for a tenant that has added under 8 MiB since, and as its own for one that has added more:
`a_guests_replies_are_not_held_against_the_tenant_that_wakes_their_database`. The cost is that a database can gain 8 MiB of replies with each wake, up to the 384.

**What is left.** Beside 256 MB of a guest's replies from before a wake, another tenant is refused once it has added 8 MiB of its own, until they expire: `nor_against_one_that_then_adds_many_of_its_own` is expected to fail.
The waker also pays for their memory. Naming their tenant in the database's record would mend both. It was not built, since that record is also inside messages between nodes, where an older build would misread an added field.

**What failed.** Letting any tenant add half of the room that the wake found, in place of 8 MiB. That test then passed. But the guest is such a tenant too: in five wakes it added 119 MB, in replies of which it can now add none.
That is most of the room which is kept for the others, so it was undone. While nothing names the guest, whatever is allowed to another tenant is allowed to it at each wake.

**Why no fix is possible** for the rest. A database is serial, so while a guest's transaction has the writer's turn, another writer must wait, or the guest must be refused a transaction within its documented limits.
And a guest that may write can change the other's answers by dropping its tables. Only a fork keeps the two apart.

**Attacked.** With the round robin, a tenant whose only request gave up and was sent again went behind all other tenants, each time. A repeat now keeps its place among them too (`tenants_take_turns_and_a_repeat_keeps_its_place_among_them`).
By reading: a guest that has three tenants keeps each under half, and can fill all 384 MB.

The later mends were attacked by reading only. A thread's permit keeps its allowance alive, so a stuck statement still counts after its request has gone. Old snapshots are still charged to whoever keeps them. Nothing was found.
