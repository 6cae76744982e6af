# js_breakpoint_update_erased: a `Command`'s update erased the one that was sent to an earlier breakpoint

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A subgraph stopped at two breakpoints, and each `Command` that resumed it added a note. Only the second stayed.

**Cause.** An update replaced any that was sent to the same questions, and a breakpoint has none.

**Fix.** Only an equal `Command` is a repeat. That alone would still merge two equal updates, such as increments. So a run that stops and leaves the same questions shown, or none, saves a note of its stop, and the digest of the next `Command` includes it. Python has the same rule.

**Test.** "updates at a subgraph's two breakpoints both count" in `commands.test.ts`, and its twin in Python.

**Cost.** One more save at such a stop, if the step has updates. If the worker dies before that save, an equal `Command` is a repeat. A different update that follows a failed answer now adds to the first, as in Python, where it used to replace it.
