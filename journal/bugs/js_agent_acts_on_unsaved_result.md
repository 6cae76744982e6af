# js_agent_acts_on_unsaved_result: task results and streamed state came before their saves

**Status:** fixed. **Kind:** lost data. **Found by** a reader of the code.

**How it showed.** An `entrypoint` of LangGraph.js got a task's result before it was saved, and a subclass that awaited before `put` was not waited for. In both languages a stream showed state that could still be lost.

**Cause.** No public hook lies between a result and its save.

**Fix.** The saver now [waits in LangGraph's loop](../langgraph-js-loop.md), and finds a run by its config. Both savers hold a stream's chunks of state until the saves before them are durable. A model's tokens and custom chunks are no state, and do not wait. Nor does anything under `"async"` or `"exit"`, which ask for just that.

**Test.** The table's "tasks", whose saver awaits before each save, and "a stream shows only what is saved" in both languages.

**Cost.** A chunk comes one commit later.
