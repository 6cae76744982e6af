# deleted_repeat_waits_20_s: the repeat of a write to a deleted database waits 20 s for a frozen owner

**Status:** open. **Kind:** needless wait. **Found by** an independent tester.

**How it showed.** A keyed write was followed by a deletion and a new write, and the owner was frozen. The write's repeat got 504 after 20 s, while other databases' repeats were answered after 3. The next repeat got `REPLY_DELETED` at once. `f8073616` does the same. Nothing is lost or applied twice, and the promises allow that 504.

**Cause,** by reading. `frontend/router.rs` takes the successor's `REPLY_DELETED` while the frozen term is still in doubt, and does not settle that doubt once the term is fenced.

**Test.** `tests/repro/deleted_repeat_waits_20_s.py` is expected to fail.

**What is left.** It was found after the round's last fixes, and no fix was tried.
