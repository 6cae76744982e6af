# second_cancel_skips_the_wait: a run that was cancelled again returned before its saves

**Status:** fixed. **Kind:** broken promise. **Found by** reading.

**How it showed.** A Python run was cancelled several times while a save stalled. It ended with that save under way, which could then refuse the next turn.

**Cause.** A further cancellation ended the whole wait, so that a node which ignores cancellation could not hold its caller for ever.

**Fix.** It ends only the wait for nodes. The run still waits for the saves under way, and then saves nothing more.

**Test.** `test_a_run_waits_for_its_saves_however_often_it_is_cancelled`.

**Cost.** With the fleet down, a cancelled run waits until its saves reach the client's deadline.
