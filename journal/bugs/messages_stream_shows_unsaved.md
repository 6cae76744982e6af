# messages_stream_shows_unsaved: a stream of messages showed a result that was never saved

**Status:** open. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** In both languages, a `ToolMessage` that a node returned was streamed at once, and its save was then refused.

**Cause.** LangGraph emits those from a callback, and not through the stream that the savers hold back.

**Fix.** None has been tried.

**Test.** The script of this name, which is expected to fail.
