# js_aborted_subgraph_refuses_next_turn: an aborted run's saves landed after the next turn's read, or after `deleteThread`

**Status:** fixed. **Kind:** broken promise. **Found by** independent testers.

**How it showed.** After an abort inside a subgraph, the next turn of the same process got `Conflict`. And a first save that was under way at an abort wrote back a thread that had been deleted since.

**Cause.** The root ended without waiting for its subgraphs' saves, and was then forgotten. `deleteThread` waited for no aborted run.

**Fix.** The root ends only after all the run's saves, and `deleteThread` waits as a read does. In both languages, a subgraph whose caller was given up no longer saves its input.

**Test.** "a read after an abort waits for a subgraph's saves too" and "an aborted run does not write back a thread that is deleted next", in `attempts.test.ts`.

**Cost.** One more turn of the event loop in each run.
