# open_transaction_called_done: a script that an older owner rolled back exited 0

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** During a rolling upgrade, `roost sql` printed the rows of a script with no `COMMIT`, and exited 0.

**Cause.** The command relied on `STATEMENT_WITHOUT_EFFECT`, which owners of format 3 and earlier never send.

**Fix.** The command finds that itself, as in [job_commits_cut_script](job_commits_cut_script.md). Asking `get_autocommit` would also have done, but would fail a script that only reads, and only on some owners.

**Test.** `tests/repro/open_transaction_called_done.py`.

**Cost.** None.
