# applied_import_refused: the repeat of an import that had been applied was told that it was not executed

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** The reply to an import was lost, its sender was put in quarantine, and the repeat got 403.

**Cause.** The node that took the import looked at the quarantine before any owner had looked for the key.

**Fix.** That of [refused_fork_applies](refused_fork_applies.md). The refusal goes to the owner first, which answers that an earlier copy was applied.

**Test.** The script, which takes two seconds, and fails on a build from before the fix.

**Cost.** None beyond that fix's.

**Attacked.** By reading: a bad file and a check that runs out of time take the same way, and a refusal that the owner cannot confirm becomes a 503 or `DAMAGED`.
