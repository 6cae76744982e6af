# transfer_steps_have_own_deadlines: a small fork can take over 20 s to end

**Status:** fixed for transfers that write no layer. **Kind:** broken promise (D1). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** First by reading. In the simulator a small fork takes 30.6 s if its target's record cannot be written for 15 s, and its source's for 30.

**Cause.** Each call to an owner within a transfer has 20 s of its own.

**Fix.** The calls to the source's owner, and the swap of contents that needed no layer, keep the transfer's first deadline.

**Test.** `a_small_fork_whose_steps_are_each_slow_ends_in_time`, in the simulator's `transfers.rs`.

**Cost.** Such a transfer whose reads end just short of 20 s now fails, and must be sent again.

**What is left.** Announcing a first layer, the swap after one, binding a refusal to its key, and each step of a recount still have 20 s each. No test shows those.
