# freed_pages_refuse_cleanup: pages that a commit cut off counted towards its limit

**Status:** fixed. **Kind:** needless refusal. **Found by** an independent tester.

**How it showed.** In an imported file with `auto_vacuum = FULL`, a `DELETE` of 80% of 98 MiB got `SQLITE_FULL`, although its commit keeps far less than 64 MiB.

**Cause and fix.** The limit was checked at each write, and is now [checked on what the commit keeps](../refusing-guesses.md#pages-that-a-commit-cuts-off).

**Test.** `tests/repro/freed_pages_refuse_cleanup.py`, and `pages_that_a_commit_cuts_off_do_not_count_towards_its_limit`.

**Cost.** In such a file a transaction that is too large learns so at its commit, or when its share of memory runs out.
