# inner_release_refused: after a parent was dropped, an inner `RELEASE` failed for a violation that was mended later

**Status:** fixed. **Kind:** needless refusal. **Found by** the testers of `05a408a2`, as a lead.

**How it showed.** In a transaction that a `SAVEPOINT` had begun, the `RELEASE` of an inner savepoint got `FOREIGN KEY constraint failed`.

**Cause.** The node's own [check of keys after a drop](drop_hides_violation.md) took any `RELEASE` in such a transaction for its commit.

**Fix.** It follows the names of that transaction's savepoints, as the authorizer gives them, and checks only at the outermost.

**Test.** `after_a_drop_only_the_release_that_commits_checks_keys`.

**Cost.** Savepoint statements are compiled each time, since the authorizer sees none from the cache.
