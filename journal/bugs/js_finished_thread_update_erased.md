# js_finished_thread_update_erased: a second `Command` to a finished thread erased the first one's update

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** In LangGraph.js, two calls of `Command({ resume, update })` to a thread that had ended both succeeded, and only the second's message stayed.

**Cause.** Only a run that ended at an interrupt [noted its stop](js_breakpoint_update_erased.md). After one that had no step to take, the next `Command` passed for a repeat.

**Fix.** Such a run notes its stop too, as in Python.

**Test.** "commands to a finished thread all count", in `commands.test.ts`.

**Cost.** One more save in such a run.
