# feed_misses_change_at_upgrade: the feed missed deletions and imports that came just after an upgrade

**Status:** fixed. **Kind:** wrong answer. **Found by** [an independent tester](../testers-of-timers-and-wills.md).

**How it showed.** One node gave a cursor while another had not yet learnt of format 5. The deletions and imports that the second then acknowledged never reached the feed, and the imported timers never came due.
With no fault that befell 3 of 160 changes, while `roost upgrade` was still running. It did so afterwards too, if the second node's reads of `fleet` failed for a moment.

**Fix.** A node of format 4 looks for an upgrade before a replacement.

**Test.** The script of this name. Its control takes the cursor once both nodes give one.
