# js_retried_command_counts_twice: a `Command` with a message counted twice when it was retried

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** The same object was sent again after a node's error, and 10 was paid for 5. No release had it.

**Cause.** The first fix of [js_breakpoint_update_erased](js_breakpoint_update_erased.md) told a repeat by a digest. LangGraph gives a caller's message its id in place, so the retry had another.

**Fix.** The digest is gone.

**Test.** "the latest answer's update replaces those of the failed ones", in `commands.test.ts`.
