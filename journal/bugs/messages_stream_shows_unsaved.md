# messages_stream_shows_unsaved: a stream of messages showed a result that was never saved

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** In both languages, a `ToolMessage` that a node returned was streamed at once, and its save was then refused.

**Cause.** LangGraph emits those from a callback, and not through the stream that the savers hold back.

**Fix.** What the callback emits at a node's end is kept with that attempt. It joins the held chunks once the node's save has begun, ahead of the node's update. A model's output is still streamed at once.

**Test.** The script of this name, and `test_a_nodes_messages_are_streamed_once_saved_and_in_langgraphs_order`, with its twin in TypeScript.

**Cost.** Such a message is shown one commit later.
