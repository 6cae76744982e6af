# shared_database: a guest can get another tenant of the same database refused

**Status:** fixed for the writer's turn, recent commits and kept replies; open for replies after a wake, old snapshots and threads. **Kind:** broken promise.

**How it showed.** In the simulator a guest left 256 MB of replies in a database, and another tenant's writes to it got 429 until those expired. Or twenty of the guest's streams queued for the writer's turn and then sat idle in their transactions,
and the other tenant's write ran out of time behind them.

**Cause.** A database has one bound on what its successor must read, and one queue for its writer's turn. Neither asked whose the load was.

**Fix.** The tenant that has most of the commits or the replies is refused at 256 MB, and the others only at 384 MB. Tenants that wait for the writer's turn get it by round robin.

**Test.** `a_guest_that_fills_a_database_with_replies_is_refused_and_its_other_tenant_is_not` and `a_guests_queue_of_idle_transactions_keeps_no_other_tenant_from_writing`, in the simulator's `memory.rs`.

**Cost.** A failover of a database with several tenants may have half as much again to read. Its writers are served in order of arrival only within a tenant.

**What is left.** Nothing stored says whose a reply is, so after a sleep, a move or a failover they all count as the waker's:
`a_guests_replies_are_not_held_against_the_tenant_that_wakes_their_database` is expected to fail. One transaction of the guest's still keeps the turn for as long as any may. The allowances of old snapshots and of threads for slow SQL are shared too:
the engine's `a_guests_snapshots_end_no_other_tenants_transaction` and `a_guests_stuck_statements_keep_no_other_tenant_from_a_thread` are expected to fail. No fix has been built for these.
A guest that may write can also drop the other's tables, so only a fork keeps the two apart.

**Attacked.** With the round robin, a tenant whose only request gave up and was sent again went behind all other tenants, each time. A repeat now keeps its place among them too (`tenants_take_turns_and_a_repeat_keeps_its_place_among_them`).
By reading: a guest that has three tenants keeps each under half, and can fill all 384 MB.
