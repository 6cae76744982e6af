# sleep_after_use: a database that had just been used was put to sleep, with a new TEMP table

**Status:** fixed. **Kind:** broken promise (D51). **Found by** a tester of the core.

**How it showed.** 200 databases fell idle together, on a node with 44 writes a second. Each was given a TEMP table a minute later, and for up to 27 of them the next statement, 2 s after that, got `STREAM_EXPIRED`. No fault is needed.

**Cause.** A sleep is planned, and then waits up to 1.5 s for its turn to write. It looked again only for running requests and open transactions.

**Fix.** As it closes the database, a sleep is given up if a request has come since the plan, or a transfer has pinned it. On a node that is short of memory only the pin counts, since there a database sleeps for what it holds.

**Test.** `a_database_that_is_used_while_its_sleep_waits_for_a_write_stays_awake` in the simulator's `bucket_shares.rs`. It fails without the fix. No test covers the pin.

**Cost.** None.

**What failed.** Nothing else was tried.
