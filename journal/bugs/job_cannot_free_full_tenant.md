# job_cannot_free_full_tenant: a job could not delete the rows of a tenant at its quota

**Status:** fixed. **Kind:** needless refusal. **Found by** an independent tester.

**How it showed.** A `DELETE` got `STORAGE_QUOTA_EXCEEDED`, with the advice to delete rows.

**Cause.** The table for the job's mark took a new page before the script had freed any.

**Fix.** The mark is tried and rolled back before the script, and made after it.

**Test.** `tests/repro/job_cannot_free_full_tenant.py`.

**Cost.** Five more statements in the same request. A script that frees no whole page can still be refused.
