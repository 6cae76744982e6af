# dry_run_blocks_cascades: a dry run left an unused `OFF` in every database

**Status:** fixed. **Kind:** broken promise. **Found by** the review of `f8073616`.

**How it showed.** After a dry run of a migration that failed, the application's cascading deletes were refused for good.

**Cause.** The node took the job's `OFF` for a stock client's, which is meant for later streams.

**Fix.** A job's requests begin with `PRAGMA roost_self_contained`, and then neither leave an unused `OFF` nor end one. An unconditional last `ON` was rejected, since it would end the application's own.

**Test.** `tests/repro/dry_run_blocks_cascades.py` and `foreign_keys_differential.py`.

**Cost.** None. An owner of an earlier release ignores that pragma, and behaves as before.
