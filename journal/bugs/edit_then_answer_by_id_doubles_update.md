# edit_then_answer_by_id_doubles_update: an update that is sent again after an edit counts twice

**Status:** open. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A `Command` answered by id and added a note, and its node raised. The thread was edited, and asked again. The same answer and note, by the id now shown, added the note a second time. It was seen in Python, and not tried in JavaScript.

**Cause.** It is a regression of the fix of [update_state_erases_command_update](update_state_erases_command_update.md): under `f8073616` and `0629eded` the edit erased the first note. The edit makes a new checkpoint, so the question has a new id, and the `Command` is not known for a copy.

**Test.** `test_an_update_counts_once_if_it_is_sent_again_after_an_edit` is expected to fail.

**What is left.** It was found after the round's last fixes, and no fix was tried.
