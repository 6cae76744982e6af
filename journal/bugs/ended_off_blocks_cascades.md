# ended_off_blocks_cascades: a migration that failed once leaves cascades refused

**Status:** open. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** A batch of `PRAGMA foreign_keys = OFF`, a rebuild and `ON` failed, was mended, and succeeded. Its caller's cascading deletes were refused from then on. So they are after the `roost sql --prefix` of `f8073616` runs that script on a newer node, and once were after a newer command's dry run on a node of `f8073616`.

**Cause.** The failed try, or the job's read-only first pass, leaves an unused `OFF`. Since [ignored_on_lifts_off](ignored_on_lifts_off.md), an `ON` inside a transaction does not end another stream's.

**Why it is open.** Letting a batch's `OFF` and `ON` end the earlier ones was rejected by reading. It would also end a lone `OFF` that still holds in SQLite, and the next `DELETE` would lose child rows. A refusal is less bad.

**Way out.** Send `PRAGMA foreign_keys = ON` outside a transaction.

**Test.** `tests/repro/ended_off_blocks_cascades.py`, also with `job`, is expected to fail.
