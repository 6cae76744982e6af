# job_commits_cut_script: `roost sql --prefix` committed a script that was cut short

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A migration lost its end, and with it the `WHERE` of a `DELETE`. The job emptied every database and exited 0.

**Cause.** The job dropped the script's `BEGIN` and `COMMIT` by their first words, without pairing them. So it also dropped a statement behind a `BEGIN` that lacked its semicolon, and the `READONLY` of a `BEGIN`.

**Fix.** The script's controls of transactions are first run on an empty database in memory (`cli/src/sql/controls.rs`), so SQLite says whether they are sound and how they end. A job is refused unless they are whole.
`roost sql` on one database runs a script that ends inside a transaction as read-only, so the statements before the `BEGIN` change nothing either.

**Test.** `tests/repro/job_commits_cut_script.py`, and `a_script_that_does_not_end_its_transactions_may_only_read`.

**Cost.** A script that writes, and then leaves a reading transaction open, is now refused.

**Limits.** Nothing shows that a script with no `BEGIN` was cut. `roost shell` runs a pipe as it comes, so what it committed before the cut stays.
