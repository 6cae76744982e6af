# job_heeds_ignored_on: a job let an `ON` inside the script's transaction end its `OFF`

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** `roost sql --prefix` deleted child rows that `roost shell` and SQLite keep.

**Cause.** The `OFF` did not hold for the whole script, so it stayed inside the job's transaction. There the node took the inner `ON` to withdraw it, and stopped refusing cascades.

**Fix.** A pragma that SQLite would ignore is made to repeat the `OFF` that is in force.

**Test.** `tests/repro/job_heeds_ignored_on.py`.

**Cost.** That job is refused at its `DELETE`.
