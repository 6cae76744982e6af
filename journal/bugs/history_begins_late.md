# history_begins_late: after an upgrade, a state within the retention was refused

**Status:** fixed. **Kind:** refusal. **Found by** `tests/promises/past.py --seed 205 --older`.

**How it showed.** With a retention of 100 s, a busy database got `HISTORY_EXPIRED` for a time 89 s back. The record of that run was not kept. `tests/repro/time_after_upgrade.py` later had all of its 234 exports refused, over a minute.

**Cause.** An awake database begins its history only when its epoch ends. That waited for a moment with no transfer's pin, and a pin outlasts its export by 40 s. So a database that was exported more often than that never got one. TEMP objects, long transactions and a throttled bucket put it off in the same way.

**Fix.** Such an epoch waits 20 s for a quiet moment, and is then ended whatever is under way. Each round of maintenance gives at least one its turn.

**Test.** `a_database_that_is_exported_again_and_again_begins_its_history_all_the_same`.

**Cost.** Once in an upgrade, a database that is never quiet loses its open transactions and TEMP objects, with the errors of a failover.
