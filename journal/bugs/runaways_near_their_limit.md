# runaways_near_their_limit: runaways that shared their threads were answered late, or got 504

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** The hostile audit's slowest runaways took 16 to 17.3 s of the 18 allowed, in every run. With a fourth on their node all would have got 504, which
invites the client to send them again.

**Cause.** A statement's 10 s count only its own turns, and its request's 20 s count everything. Three of the seven runaways are on one node, which runs two slices
of slow SQL at once, and two of them are abandoned only after 11 s. So they need (10 + 11 + 11) / 2 = 16 s, and the time between slices.

**Fix.** A statement is also stopped once it has run and waited for threads for 15 s, and abandoned a second later by the same clock. Waits for pages and for the
writer's turn still do not count. The check of an imported file has no such limit.

**Test.** `runaway_queries_that_share_their_threads_are_each_stopped_before_their_deadline` in the simulator's `cpu.rs` got 504 before the fix.
The audit is unchanged, and in one run those three took 15.01, 16.02 and 16.04 s.

**Cost.** On a node that is short of threads, a statement that would have ended between its 15th second and its request's 20th now fails, whoever's SQL it waited for.
One that would have got 504, and might have passed when sent again, gets an error that clients do not retry. No rule can tell either from a runaway before it ends.

**What failed.** Counting only the waits behind a tenant's own SQL would spare that statement, but runaways need not be one tenant's, and the audit's are not.
Exempting requests with a key, which run on after their deadline, left them with 504 for ever. No reply to a read is kept and nothing commits after its deadline, so each repeat began again.

**Attacked.** A cheap query among many tenants' runaways was stopped too. Since [slowed_statement](slowed_statement.md), a statement that has not had its own 10 s gets 429 in place of that error.
