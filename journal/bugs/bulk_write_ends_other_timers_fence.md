# bulk_write_ends_other_timers_fence: a commit that wrote over 4,096 timers ended the fences of others

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** An `UPDATE` moved 4,999 timers and spared one that a worker held. That one went to a second worker at once, and the first got `FENCED`.

**Cause.** The written rowids were a list with room for 4,096. Beyond that, all between the least and the greatest counted as written.

**Fix.** They are a bitmap in blocks of 64 adjacent rowids, with room for 65,536 blocks. That is exact for any table whose rowids are below four million, and for at least 65,536 rows of any other. Rewriting a row takes no more room.
Some bound must stay, since this memory is charged to nobody. The manual has it among its limits. SQLite's pre-update hook would give each row's name, and so need no bound, but it slows every table's writes.

**Test.** `tests/repro/bulk_write_ends_other_timers_fence.py`, and the tests in `timer_writes.rs`.

**Cost.** A transaction that writes that many scattered timers keeps up to 2 MB, where it kept 32 KiB.
