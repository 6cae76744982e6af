# recount_called_unexecuted: `tenant recount` and `doctor` exited 5 after doing some of their work

**Status:** fixed. **Kind:** wrong answer. **Found by** reading, after [applied_command_unexecuted](applied_command_unexecuted.md).

**How it showed.** A recount measured the whole tenant, was refused the figures to show, and said that it was not executed.

**Cause.** Each passed on its latest request's outcome as its own.

**Fix.** Once a node or the bucket has been reached, they exit 1 in place of 5, and say what was done.

**Test.** `tests/repro/recount_called_unexecuted.py`. The change in `doctor` has no test of its own.

**Cost.** A recount whose first request is refused exits 1 too, since that request may have measured some databases.
