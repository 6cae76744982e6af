# failed_command_blocks_cascades: a failed `roost sql` left its caller's cascades refused

**Status:** fixed. **Kind:** lasting refusals. **Found by** an independent tester.

**How it showed.** A script failed between its `foreign_keys = OFF` and its `ON`. Every later cascade was refused.

**Cause.** The command confined only an `OFF` that no `ON` followed.

**Fix.** It sends `PRAGMA roost_leave_no_off` before a script that has both. `roost_self_contained` would have kept the script's `ON` from ending an earlier `OFF`.

**Test.** `tests/repro/failed_command_blocks_cascades.py`.

**Cost.** None.
