# job_refuses_prisma_backfill: a job refused a rebuild that copies rows with no parent yet

**Status:** fixed. **Kind:** a needless refusal. **Found by** an independent tester.

**How it showed.** A migration with an `ADD COLUMN`, and then a rebuild under `foreign_keys = OFF`, failed at the job's `COMMIT`.

**Cause.** The job had to leave the keys on, so SQLite counted the orphans. The `defer_foreign_keys = OFF` that had cleared the count was left out, as in [job_lifts_restrict](job_lifts_restrict.md).

**Fix.** In a script that defers keys, the job checks the count where the script turns the keys off, and clears it where it turns them on.

**Test.** `tests/repro/job_refuses_prisma_backfill.py`.

**Cost.** None.
