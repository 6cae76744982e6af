# stacks_keep_memory: stacks kept the pages that a deep recursion had touched

**Status:** fixed. **Kind:** crash. **Found by** the review of `b536d18`.

**How it showed.** Deep queries, each followed by a request that took its stack and waited, took a node past `--memory-mb` for good.

**Cause.** A stack was charged as 64 KiB however deep it had been, and was kept for later requests with all its pages.

**Fix.** A stack begins as zeros, so reading one page at each doubling of depth shows how deep it has been. A request is charged for that whenever it pauses,
and a stack that went past 64 KiB is unmapped when it ends.

**Test.** `a_deep_stack_is_charged_to_the_request_that_made_it_so_and_to_no_later_one` in `crates/engine/tests/engine/memory.rs`, which failed before the fix.

**Cost.** A page of zeros is read at each pause and at the end of a request. The request after a deep one maps a new stack. Neither was measured.

**Attacked.** By reading only. The probe would miss only a frame that left all of its 4 KiB untouched. No recursion with such a frame is known.
