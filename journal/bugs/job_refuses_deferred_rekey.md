# job_refuses_deferred_rekey: a job refused a rebuild whose children were mended later

**Status:** fixed. **Kind:** needless refusal. **Found by** an independent tester of the fixes to jobs, before they were released.

**How it showed.** A script that deferred its keys, gave a parent new ids and then updated the children failed.

**Cause.** The [count of orphans](job_rebuild_leaves_orphans.md) came straight after the `RENAME`.

**Fix.** It comes at the script's end.

**Test.** `tests/repro/job_refuses_deferred_rekey.py`, which fails without the fix.

**Cost.** None.
