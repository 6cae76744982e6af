# large_history: a history of over 32 MiB was acknowledged and could never be read

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** Every later `get_items` or `get_state` failed with `RESPONSE_TOO_LARGE`.

**Cause.** It was written in pieces and read in one reply.

**Fix.** After that error the same queries are read in pages, in one read-only transaction, which is begun again if a failover loses it. A page grows while it fits and shrinks when it does not.

**Test.** `test_a_history_that_is_larger_than_a_reply_is_read_and_compacted` and `test_a_thread_that_is_larger_than_a_reply_is_read`. Both fail without the fix.

**Cost.** Such a read takes several requests, of which some are wasted on pages that are too large. Smaller histories still take one.

**Attacked.** By reading only; nothing was found.
