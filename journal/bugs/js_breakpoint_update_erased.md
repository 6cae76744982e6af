# js_breakpoint_update_erased: a `Command`'s update erased the one that was sent to an earlier breakpoint

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A subgraph stopped at two breakpoints, and each `Command` that resumed it added a note. Only the second stayed.

**Cause.** An update replaced any that was sent to the same questions, and a breakpoint has none.

**Fix.** A run that succeeds and leaves the same questions shown, or none, saves a note of its stop. An update replaces only those that were sent since the latest such note. Python has the same note.

**What failed.** The first fix also required a repeat to be equal, by a digest. A tester found two regressions, which were never released. LangGraph gives a caller's message its id in place, so a retry of the very same object counted twice (js_retried_command_counts_twice).
And after 5, 9000 and 5 again, the repeat kept its first place, and 9000 won (js_latest_command_loses). The digest is gone.

**Test.** "updates at a subgraph's two breakpoints both count" and "the latest answer's update replaces those of the failed ones", in `commands.test.ts`.

**Cost.** One more save at such a stop, if the step has updates. The update of a run that failed is still replaced by the next one to that channel.
