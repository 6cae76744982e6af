# flood_refuses_the_innocent: in a flood, a calm tenant's requests can be shed

**Status:** fixed by [tickets](../tickets.md): a tenant's only request is held until the door is wholly full, and the first test below passes. The rest describes the lanes. **Kind:** broken promise (D70). **Found by** a review of the shedding.

**Steps.** The report dates from when a request was shed before its body was read. Today only a known retry is, and no step is remembered as one. `a_step_of_a_transaction_is_never_shed_however_late_it_is_read` pins that, and needed no change to the code.

**What is left.** If more tenants wait than a lane has room for, each one's part is nothing, so a calm newcomer is surplus too. And a node that is 300 ms behind sheds all that comes for an account with one unanswered request.
Since nodes [share what went unanswered](../ending-an-overload.md), every node that is behind knows such an account.

**Fix.** None was tried. Among tenants that each have one request waiting, a node has nothing to tell the calm one by.

**The test of what is left.** `a_tenants_only_request_is_not_shed_in_a_flood_however_many_others_wait`, in the simulator, shows the full lane, and is expected to fail. `a_host_that_is_behind_sheds_retries_then_their_accounts_new_requests_and_nobody_elses` pins the other case as today's rule.
