# ended_off_blocks_cascades: a migration that failed once leaves cascades refused

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** A batch of `PRAGMA foreign_keys = OFF`, a rebuild and `ON` failed, was mended, and succeeded. Its caller's cascading deletes were refused from then on. So they are after the `roost sql --prefix` of `f8073616` runs that script on a newer node, and once were after a newer command's dry run on a node of `f8073616`.

**Cause.** The failed try, or the job's read-only first pass, leaves an unused `OFF`. Since [ignored_on_lifts_off](ignored_on_lifts_off.md), an `ON` inside a transaction does not end another stream's.

**Fix.** An `OFF` inside a transaction leaves no note, since SQLite ignores it and a local connection would cascade afterwards. Its own stream's cascades are still refused.
Letting a batch's `ON` end the earlier `OFF`s was rejected: it would also end a lone one that still holds in SQLite.

**Test.** `tests/repro/ended_off_blocks_cascades.py`, also with `job`.

**Cost.** None. An owner of an earlier release still leaves the note, which one `ON` ends.
