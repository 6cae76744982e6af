# wait_lets_database_sleep: a wait does not keep its database awake

**Status:** open. **Kind:** broken promise. **Found by** an independent tester, on `aa27ec44`.

**How it shows.** During one wait of 140 s the epoch went from 1 to 3, and an idle stream lost its TEMP table.

**Cause.** Only SQL notes that a database is in use, so it sleeps after a minute, and the wait wakes it again.

**No fix has been tried.** A held call could set `last_used`, and leave the gap between requests alone.

**Test.** `tests/repro/wait_lets_database_sleep.py` is expected to fail.
