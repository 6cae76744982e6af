# transfer_steps_have_own_deadlines: a small fork can take over 20 s to end

**Status:** fixed. **Kind:** broken promise (D1). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** First by reading. In the simulator a small fork takes 30.6 s if its target's record cannot be written for 15 s, and its source's for 30.

**Cause.** Each call to an owner within a transfer has 20 s of its own.

**Fix.** The calls to the source's owner, and the swap of contents that needed no layer, keep the transfer's first deadline.

**Test.** `a_small_fork_whose_steps_are_each_slow_ends_in_time`, in the simulator's `transfers.rs`.

**Cost.** Such a transfer whose reads end just short of 20 s now fails, and must be sent again.

**The other steps.** Announcing a first layer, the swap after one, and binding a refusal to its key now keep the deadline too. It is 2 s later for each MiB that is to be written, and stands still while layers are written, since progress limits that.
A fixed deadline would have failed every large transfer that met a failover. `so_does_a_small_import_that_writes_a_layer` took 35 s before, and `so_does_a_fork_whose_refusal_must_be_bound_to_its_key` was late too.
A transfer that has passed its deadline by making progress gets a new one, as does one that must begin again because its database has moved.

A recount's steps share one deadline. With only that, a page of 500 could never end on a slow bucket. So a page stops measuring when half of its time is gone, and returns an earlier `next`.
The test is `a_recount_on_a_slow_bucket_ends_each_page_in_time_and_misses_no_database`, in `tenants.rs`.
