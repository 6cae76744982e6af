# fence_outlasts_table_swap: a timer's fence held after the timer was set again in a table with another name

**Status:** fixed. **Kind:** wrong answer. **Found by** [an independent tester](../testers-of-the-whole.md#leads-with-no-script), as a lead.

**How it showed.** A timer is handed out. One transaction then renames `roost_timers`, sets that timer again with the same values, and renames the table back. Or it puts an equal table in its place.
The worker's fence still held, so it deleted the timer that was just set.

**Cause.** The update hook knows the table by its name, and the row was equal before and after.

**Fix.** A `DROP TABLE` or `ALTER TABLE` of `roost_timers` that is committed counts as writing every row. No other table can take its name without one.
The new test also showed that the writes of a transaction which a request left open ended fences, if that request had committed something else first. Only committed writes count now.

**Test.** `tests/repro/fence_outlasts_table_swap.py`, also with `replaced`, and `a_fence_ends_when_its_row_is_written_and_not_otherwise`.

**Cost.** A migration that rebuilds the table ends the fences of the timers that are handed out, so those come again.
