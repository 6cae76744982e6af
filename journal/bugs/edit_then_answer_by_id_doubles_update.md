# edit_then_answer_by_id_doubles_update: an update that is sent again after an edit counts twice

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A `Command` answered by id and added a note, and its node raised. The thread was edited, and asked again. The same answer and note, by the id now shown, added the note a second time. It was seen in Python, and not tried in JavaScript.

**Cause.** It is a regression of the fix of [update_state_erases_command_update](update_state_erases_command_update.md): under `f8073616` and `0629eded` the edit erased the first note. The edit makes a new checkpoint, so the question has a new id, and the `Command` is not known for a copy.

**Fix.** With [one row for a Command](../one-row-for-a-command.md), an answer's update is compared with those that the same nodes had before the edit. An equal one counts once if its fields are as it left them.
If the edit has changed them, nobody can tell whether it took the update out, and the `Command` is refused with `UPDATE_IN_DOUBT`.

**Test.** `test_an_update_counts_once_if_it_is_sent_again_after_an_edit`.
