# upgrade_step_ends_no_off: `roost sql --prefix P "PRAGMA foreign_keys = ON"` did nothing

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** The command succeeded, and the caller's cascades stayed refused.

**Cause.** The job ran it inside a transaction, where it has not counted since [ignored_on_lifts_off](ignored_on_lifts_off.md).

**Fix.** In a script of nothing but such pragmas, the last is sent before the job's `BEGIN`.

**Test.** `tests/repro/upgrade_step_ends_no_off.py`.

**Cost.** None.
