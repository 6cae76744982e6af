# js_latest_command_loses: a repeated `Command` lost to the one before it

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** `Command`s set a field to 5, 9000 and 5 again. Only the last call succeeded, and its node paid 9000. No release had it.

**Cause.** In the first fix of [js_breakpoint_update_erased](js_breakpoint_update_erased.md), a repeat kept the place of its first copy.

**Fix.** In JavaScript the latest update replaces those of the runs that failed. In Python a repeat goes last.

**Test.** "the latest answer's update replaces those of the failed ones", in `commands.test.ts`.
