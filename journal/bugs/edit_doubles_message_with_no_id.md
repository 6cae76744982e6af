# edit_doubles_message_with_no_id: an edit that writes the state back doubles a `Command`'s message

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A Python `DeltaChannel` had a reducer of the program's own around `add_messages`. A `Command` added a message as a tuple or a string, and an edit then wrote the state back. The message was there twice. `add_messages` itself, and LangGraph's own reducer for deltas, hold.

**Cause,** by reading. Such a message gets a new id each time that the channel is rebuilt, so the edit's copy does not replace it. It is a regression of the fix of [update_state_erases_command_update](update_state_erases_command_update.md), before which the edit erased the first copy.

**Fix.** With [one row for a Command](../one-row-for-a-command.md), the update is applied once and its result is stored, so the message keeps its id.

**Test.** `test_an_edit_that_writes_the_state_back_doubles_no_message`.
