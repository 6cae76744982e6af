# clear_after_compaction_removes_turn: after a compaction, a session removed a turn that it had shown to nobody

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester, by reading.

**How it showed.** Another worker added a turn. This worker compacted the session, or its runner only looked whether to. Its next `clear_session` or `pop_item` removed that turn, or the summary of it, with no `Conflict`.

**Cause.** Every read counted as [seeing](../unseen-items.md) the items, also those that the SDK makes for a compaction. A summary counted as the object's own addition.

**Fix.** A read for a compaction shows nothing, and a summary of an unseen item is unseen too. The SDK also reads in mid-turn, to decide whether to compact later, so that method is wrapped as well.

**Test.** `test_a_compaction_shows_nobody_another_workers_turn`.

**Cost.** The session relies on one more private method of the SDK, `_defer_compaction`, which 0.30.0 and 0.33.1 have. The reads of a compaction that has a wrapper between it and the session can still count as seen. The manual says to put wrappers outermost.
