# fork_inherits_held_lock: a forked child could wait for ever

**Status:** fixed. **Kind:** hang. **Found by** a reader of the code.

**How it showed.** Only by reading: 2,830 forks did not show it.

**Cause.** Another thread may hold the lock of the routes or of the saver's hints at the fork.

**Fix.** They share one lock, which a fork takes first.

**Test.** `test_a_child_does_not_inherit_a_lock_that_another_thread_holds`.

**Cost.** None.
