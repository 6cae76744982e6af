# job_commit_skips_deferred_key: a job's script ran on past a `COMMIT` that SQLite refuses

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester of `76f49bab`.

**How it showed.** A script's first transaction broke a key that is `DEFERRABLE INITIALLY DEFERRED`, and its second deleted the orphans. `roost sql DB` stopped at the first `COMMIT`. The job deleted the rows, and exited 0.

**Cause.** The job checked keys at its script's commits only if the script set `defer_foreign_keys`. A schema can defer them with no pragma.

**Fix.** It checks at every boundary of a transaction that lies between the script's other statements.

**Test.** `tests/repro/job_commit_skips_deferred_key.py`, which fails on `76f49bab`.

**Cost.** One pragma at each such boundary. Statements with no `BEGIN` or `COMMIT` between them are still one transaction, as the manual says.
