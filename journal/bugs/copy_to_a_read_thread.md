# copy_to_a_read_thread: `copy_thread` refused a target that had only been read

**Status:** fixed. **Kind:** refusal. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** After `get_state` on a new thread, a copy to it got `DATABASE_EXISTS`.

**Cause.** A read creates the database, and a fork needs a name that has none.

**Fix.** If the fork is refused and the target has no checkpoint or write, the rows are copied in one transaction, which checks that again under the writer's turn.

**Test.** `test_a_copy_takes_a_target_that_has_only_been_read`. It fails without the fix.

**Cost.** Such a copy passes through the client, and is limited to a transaction's 64 MiB. Deleting the empty target first would have allowed a fork, but could erase a save made in between.
