# job_rebuild_before_index_refused: a job refused a rebuild whose unique index came after the rename

**Status:** fixed. **Kind:** needless refusal. **Found by** an independent tester of the fixes to jobs, before they were released.

**How it showed.** A sound migration failed with "foreign key mismatch".

**Cause.** The [count of orphans](job_rebuild_leaves_orphans.md) came straight after the `RENAME`.

**Fix.** It comes at the script's end.

**Test.** `tests/repro/job_rebuild_before_index_refused.py`, which fails without the fix.

**Cost.** None.
