# manual_compaction: `run_compaction` erased a turn that another worker had just added

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** The turn was acknowledged, and was in neither the session nor the summary.

**Cause.** The replacement began with a bare `DELETE`. With the encryption outermost, the SDK also does not notice a turn that is added while the model summarises.

**Fix.** Every replacement is a compare-and-swap on the id of the newest item. Each addition starts a random way past the last id, so an id does not come back after a pop or a clearing. The id must be the one that the SDK [read for the summary](summary_of_a_stale_read.md). Otherwise it raises `Conflict`.

**Test.** `test_a_requested_compaction_keeps_a_turn_that_is_added_at_any_moment` adds a turn after each request in turn. It fails without the fix.

**Cost.** Ids in `items` are no longer consecutive. A row that is edited in place by hand is no longer noticed by the runner's compaction.

**What failed.** The older check sent the whole text of the items back, which cannot work for a history of over 16 MiB.

**Attacked.** Two subclasses broke it. If `get_items` read twice, both remembered reads came after the summary, and under an outer `EncryptedSession` a turn was erased. If it read from a task of its own, as under `asyncio.wait_for`, no read was remembered and nothing was ever compacted. Now each outermost call of `get_items` counts as one read, with all that it saw. The test plays both, and both failed before.

Two workers' random turns then found [compaction_window](compaction_window.md).
