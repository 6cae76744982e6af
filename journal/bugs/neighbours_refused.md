# neighbours_refused: beside greedy tenants, a calm tenant's small commits got 429

**Status:** fixed. **Kind:** broken promise (P6). **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** `workloads/neighbours.toml` refused about five calm commits in a run, even after `checkpoint_refuses_writer` was fixed.

**Cause.** There were two. The node keeps a database's commits in memory to save writes, and they weigh 24 times against its next one. It checkpoints them early, but looks only twice a second, and others can take what is free faster.
And slow clients were cut short by their tenant's holding alone, while charges were refused by the weighted one. So a tenant could keep large replies that it would no longer be granted, while one with less was refused.

**Fix.** A commit of up to 256 KB that finds no room waits for it, until it is 2 s old. While less than a sixteenth is free, slow clients are cut short by the measure that refuses.

**Test.** `a_small_commit_waits_for_its_databases_checkpoint_when_others_take_memory_suddenly`, in the simulator's `memory.rs`, and
`replies_that_were_granted_in_plenty_are_taken_back_before_a_smaller_holder_is_refused`, in `protocol`. Each fails without its half of the fix.
At its full size the workload refused nothing in six runs with the fix, and 11, 9 and four times 0 at `b536d18`. One of the six missed the mark for wakes, with a p99 of 1,243 ms against 1,200.

**Cost.** A small commit that is refused in the end holds the writer's turn for up to 2 s first. A large tenant's slow readers are cut sooner on a node that is nearly full.

**What failed.** Cutting slow clients whenever *writes* are short. While requests are within their reserve, that frees nothing which a commit could have.

**Attacked.** By reading, which found nothing. The wait counts from when a request began, so writers in line do not add theirs up, and the deadline and the token are checked again after it.
