# js_second_update_not_saved: a node acted on an update that the saver had dropped

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A node asked two questions, and each answer's `Command` had an `update`. The node saw the second update, but `getState` and a resumed run did not.

**Cause.** LangGraph.js numbers each `Command`'s writes from zero under one task, and a task's first writes stand. The run, for its part, forgot the first update.

**Fix.** The run keeps the earlier updates, and each save replaces the stored list with the whole. To append alone would count a `Command` twice if it was sent again after an error.
So a channel's update replaces one that was sent to the same questions. A first way of telling those apart caused [js_resent_update_counts_twice](js_resent_update_counts_twice.md). A `Command` to an earlier checkpoint is as before.

**Test.** `commands.test.ts`.

**Cost.** One small row for each update.
