# job_failed_but_applied: a job printed FAILED for a database that it had changed

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** The bucket stalled for longer than the command's patience. The line said `FAILED` and the exit code was 1, which mean unchanged.

**Cause.** `roost sql --prefix` and `roost delete --idle` counted an unknown outcome as a failure. When they stopped early, they also dropped the requests under way, which could apply unreported.

**Fix.** Both print `UNKNOWN`, count those apart and exit 6 (`cli/src/setbacks.rs`). On a failure that ends the run they begin no more databases, and see the others through.

**Test.** `tests/repro/job_failed_but_applied.py`.

**Cost.** A run that is stopping waits for its requests under way, for up to its patience.
