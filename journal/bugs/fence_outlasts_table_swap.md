# fence_outlasts_table_swap: a timer's fence holds after the timer was set again in a table with another name

**Status:** open. **Kind:** wrong answer. **Found by** [an independent tester](../testers-of-the-whole.md#leads-with-no-script), as a lead.

**How it shows.** A timer is handed out. One transaction then renames `roost_timers`, sets that timer again with the same values, and renames the table back. Or it puts an equal table in its place.
The worker's fence still holds, so it deletes the timer that was just set. The manual says that a commit which writes the row ends the fence.

**Cause,** going by the control. Only a write to the table under its own name is noticed, and the row is equal before and after.

**Test.** `tests/repro/fence_outlasts_table_swap.py`, also with `replaced`, is expected to fail. The control makes the same write with no renaming, and gets 409.
