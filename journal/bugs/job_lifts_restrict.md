# job_lifts_restrict: a job replaced a parent that `ON DELETE RESTRICT` protects

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** After a script had deferred its keys and ended that, a `REPLACE` succeeded in a job, and deleted the parent's cascading children.

**Cause.** SQLite skips `RESTRICT` while keys are deferred. A job leaves out the `COMMIT` that ends a deferral, and the fix of [job_commits_deferred_violation](job_commits_deferred_violation.md) left out the pragma's `OFF` too.

**Fix.** The job sends `PRAGMA roost_end_deferral` where the script's deferral ends. The node fails it as it would a `COMMIT`, or else ends the deferral. A `foreign_key_check` by the command was weighed, but it reads every table, and fails for orphans that were there before.

**Test.** `tests/repro/job_lifts_restrict.py`, in both forms.

**Cost.** An owner of an earlier release ignores that pragma, and runs such a job as that release did.
