# js_late_commands_pass_for_one: the same edit of another message was dropped as a repeat

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester, by reading.

**How it showed.** A LangGraph.js node failed while its context was too long. The program cut one message down to "cut" with a `Command`, tried again, and then did so to a second. The second edit was dropped with no error. Late answers with such updates did the same.

**Cause.** A `Command`'s digest leaves out messages' ids, so that a message which is built anew counts once. [Python's fix](command_for_another_message_passes_for_a_repeat.md) had not been needed for removals here, so it was never made.

**Fix.** The row also has a digest of each message with its id. An update is a repeat only if the row has every message of it whose id names one of the thread's.

**Test.** "nor is the same edit of another message" in `commands.test.ts`.

**Cost.** 32 characters in the row for each message of an update. An update that `aa27ec44` stored has none, and is judged as before.
