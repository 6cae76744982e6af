# revocation_never_announced: a thief with 16,000 changes under way put its revocation off for 99 s

**Status:** fixed. **Kind:** security.

**How it showed.** On two real nodes of a crowded machine, a revocation took 12 s beside 4,000 of the thief's changes, and 99 s beside 16,000.

**Cause.** It was [announced](thief_outruns_revocation.md) only once it had lost a swap. Its reads waited behind the thief's, so it could run out of time before it had tried one.
Nor did an announcement hold back keyless lifts and recounts, which read the rules through the same queue.

**Fix.** A revocation that has not ended after 2 s is announced too. Its token's lifts and recounts are then refused as they arrive.

**Test.** `a_revocation_that_never_gets_as_far_as_a_swap_holds_its_thief_back`, in the simulator's `tenants.rs`. It fails without the fix.

**Cost.** While the bucket is slow, a revocation costs one message to each peer. So does a late copy of one, which then keeps a reinstated admin token from changing rules for a minute.

**Limits.** What the thief has under way still runs for its 20 s, so attempts may end in 504 until it has drained. Beside 16,000 changes the command still took 45 s, in one run whose thief paused for 10 s after each 503.

**What failed.** Nothing.
