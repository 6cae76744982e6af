# seek_never_stops: one tenant took all the threads for slow SQL with queries that could not be stopped

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** A seek in a key of 200 RTRIM columns, with 2 MB of spaces bound to each, ran for a minute between two ticks. 128 databases took all 256
threads.

**Cause.** The collation's loop was not counted, and a seek is one instruction. Giving a whole key numeric affinity had the same fault. The threads went to
whoever asked.

**Fix.** `wide-keys.patch` counts the collation's laps, and burns fuel for each text of a key or row that is converted or compared. Since more such loops may
exist, a tenant also gets at most 32 of the threads, or as many as may run at once if that is more.

**Test.** `a_seek_with_a_wide_key_of_long_texts_is_stopped` in `crates/engine/tests/engine/sqlite.rs`, and
`a_tenant_whose_slices_are_stuck_leaves_threads_for_the_others` in `scheduler/cpu/offload.rs`. Both failed without their fixes.

**Cost.** A test and a subtraction for each column of a row that is written. It was not measured.

**Attacked.** Seven more statements that use one long argument many times were run, and showed [long_numbers](long_numbers.md). The share of threads was read. It relies on no slice ever leaving the queue unrun, which holds.
