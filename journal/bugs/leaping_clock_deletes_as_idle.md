# leaping_clock_deletes_as_idle: a jump of a node's steady clock gets new databases deleted as idle

**Status:** fixed. **Kind:** lost data. **Found by** [an independent tester](../testers-of-tickets-and-times.md).

**How it showed.** A node's steady clocks jumped 40 days ahead. Its wall clock and the store's stayed right. Ten databases that had been written two seconds before went to sleep,
and `roost delete --idle 30d --yes` deleted them all, through another node whose clocks had always been right. The manual says that no node's clock matters to that command.

**Cause,** by reading. A release notes how long its database has been quiet, by the last reading of the store's clock and the steady time since (`Reading::at_least`, in `note_quiet`). That allows for a clock that is fast by a tenth.
The jump makes both the sleep and the next reading due, and the record is wrong for good if the sleep comes first. With no help it did so in 5 of 12 runs.

**Fix.** The time that has certainly passed stops at the latest date on a reply of the store's. [The journal](../times.md#clocks-that-leap-ahead) has more.

**Test.** The script of this name, which holds the reading back so that it fails every time. Its control has no jump.
