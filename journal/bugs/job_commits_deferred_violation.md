# job_commits_deferred_violation: a job committed a broken foreign key that its script's `COMMIT` would have refused

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** After `defer_foreign_keys = ON`, a `DELETE`, a `COMMIT` and `defer_foreign_keys = OFF`, a parent was gone despite `ON DELETE RESTRICT`.

**Cause.** A job leaves out its script's `COMMIT`s. The `OFF` then ran inside the job's transaction, where it makes SQLite forget the deferred violations.

**Fix.** The job has the node look for them where the script commits. Leaving that `OFF` out was tried first, and caused [job_lifts_restrict](job_lifts_restrict.md).

**Test.** `tests/repro/job_commits_deferred_violation.py`.

**Cost.** An owner of an earlier release does not look.
