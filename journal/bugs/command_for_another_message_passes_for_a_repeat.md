# command_for_another_message_passes_for_a_repeat: a second `RemoveMessage` undid the first

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester. The fix of [second_update_in_python](second_update_in_python.md) caused it.

**How it showed.** A Python node failed while its context was too long. The program removed the oldest message with a `Command`, and tried again. The second removal brought the first message back, for ever.

**Cause.** A `Command`'s digest left out every id that LangChain had generated, so that a rebuilt message would count once. That included ids which named an existing message.

**Fix.** An id counts if the state or a stored update has a message of that id, unless the `Command` only sends that message once more. JavaScript held.

**Test.** `test_a_command_for_another_message_is_no_repeat`, with removals and edits, and its twin in `commands.test.ts`.

**Cost.** None that we measured. Only a message that is a channel's value, or an item of it, is looked at.
