# job_drops_statement: a job dropped the statement behind a `BEGIN` with no semicolon

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** The `INSERT` into an archive never ran, and the `DELETE` after it did.

**Cause.** A job left out whatever began with the word `BEGIN`.

**Fix.** SQLite must first accept each statement that is left out: see [job_commits_cut_script](job_commits_cut_script.md).

**Test.** `tests/repro/job_drops_statement.py`.

**Cost.** None.
