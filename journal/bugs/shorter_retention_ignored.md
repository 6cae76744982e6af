# shorter_retention_ignored: a shortened retention did not apply to a database that stayed awake

**Status:** fixed. **Kind:** security. **Found by** an independent tester.

**How it showed.** After `roost fleet set --retain 4s`, a deleted row could still be read from the history 12 minutes later.

**Cause.** The owner expired an open database's history by its own flag.

**Fix.** It goes by the fleet's retention.

**Test.** `tests/repro/shorter_retention_ignored.py`.

**Cost.** None.
