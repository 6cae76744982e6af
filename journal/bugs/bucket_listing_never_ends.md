# bucket_listing_never_ends: `roost list --bucket` asked for the same objects for ever

**Status:** fixed. **Kind:** hang. **Found by** a tester of the operator's tools.

**How it showed.** A database had been deleted and written again, and its owner killed. On a slow link, or with a low `--requests-per-s`, the command printed the names before that one, and never ended.

**Cause.** Only the owner's log says whether such a database exists. A page of a listing was given up after 5 s, as a node's reply must be, and the command began it again from nothing.

**Fix.** A listing straight from the bucket has no time limit, and the command no loop. It hands over what it has after a page of keys, once 5 s have passed. A bucket that stops answering ends the command, as before.

**Test.** `a_listing_from_the_bucket_waits_for_a_log_that_is_slow_to_read` in the simulator's `inspecting.rs`, which failed before.

**Cost.** At a low rate, names are printed up to a thousand at a time, and no longer every 5 s.

**What failed.** Nothing.
