# compaction_window: `run_compaction` erased another worker's turn that lay before its own last one

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [manual_compaction](manual_compaction.md).

**How it showed.** Two workers took random turns on one session. In 8 of 400 histories an acknowledged item was in neither the session nor the summary. No two calls had to overlap.

**Cause.** The SDK remembers how many items it knows of, and reads only so many for the summary. If they are the ones that it expects, it replaces the whole history. [The check](manual_compaction.md) compared only the newest id.

**Fix.** A replacement also needs reads whose limit hid nothing, or no more than the session's own limit does. Otherwise it raises `Conflict`, after which the SDK reads everything.

**Test.** `test_a_requested_compaction_keeps_a_turn_that_lies_before_the_window_that_the_sdk_cached`. It fails without the fix.

**Cost.** A read with a limit fetches one item more.

**Attacked.** A summary that is made from a response's id still erased what that response never saw: see [summary_of_a_response](summary_of_a_response.md). A later attack found [summary_of_a_stale_read](summary_of_a_stale_read.md).
