# stale_read_after_hidden_pause: an owner that was paused with its clock answered from its old state

**Status:** fixed. **Kind:** wrong answer. **Found by** reading, and shown on real nodes later.

**How it showed.** A lone node was frozen, and a second took over and acknowledged a write. The first was thawed with the pause taken off its clock. It gave the old state for SQL, a transaction, a description, a wait and the history.

**Cause.** A default read rested on the owner's lease, and on a peer's word only if a peer answered soon.

**Fix.** A default read waits for a log segment that was sent after it arrived. See [witnessed reads](../witnessed-reads.md).

**Test.** `tests/repro/stale_read_after_hidden_pause.py` stops the clock of a real node, and `older_node_forwards_a_read.py` covers a mixed fleet. In the simulator, `only_a_quick_read_is_stale_when_the_owner_wakes_with_no_peer`, and half of the seeds, whose clients now send default reads while clocks stop.

**Cost.** A read takes as long as a commit, and is not answered while the bucket is stalled.
