# js_command_rewrites_past: a `Command` to an earlier checkpoint changed a finished run's state

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** Its update appeared in the other branch's `DeltaChannel`.

**Cause.** Every child is rebuilt from all of its parent's writes, even those that come later.

**Fix.** A new write to such a channel is `Rejected`, with `BRANCH_NEEDED`, if a child would be rebuilt from it. Python, which raised `Conflict` though there is no rival, now says the same.

**Test.** `tests/repro/js_command_rewrites_past.py`.

**Cost.** The caller must branch with `updateState` first.
