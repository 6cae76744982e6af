# like_poison_by_memory: a failed allocation changed what LIKE matched in every database of the node

**Status:** fixed. **Kind:** security, wrong answer, lost data. **Found by** the review of `b536d18`.

**How it showed.** A request that was within a few bytes of its limit set `case_sensitive_like`, with the effect of [like_poison](like_poison.md).

**Cause.** The same function, whose defining also fails for want of memory.

**Fix.** The same patch. LIKE has a form with ESCAPE and one without, and if only the first could be defined it is made to agree with the second again.

**Test.** `like_is_changed_for_one_stream_or_not_at_all_wherever_memory_runs_out` in `crates/engine/tests/engine/sqlite.rs` moves the shortage through the
pragma in steps of 24 bytes. It failed without the patch.

**Cost.** None.

**Attacked.** By reading only. Nothing was found.
