# update_state_erases_command_update: an edit erased the update of a `Command` whose step had not ended

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A `Command` answered a node's first question and added a note, which `get_state` showed. `update_state` of another field then removed the note. LangGraph's own savers do the same.
In JavaScript it took an edit whose config names the checkpoint. The same `Command`, sent again by id, then passed for [a copy](resent_command_counts_at_next_step.md), which was a regression.

**Cause.** Until its step ends, an update is only among the checkpoint's pending writes, which LangGraph's edit leaves out.

**Fix.** An edit of the latest checkpoint applies the updates first. In Python, the function that loads its channels does so. In JavaScript, an edit that names the latest checkpoint begins again without the name, and is shown no pending writes but the updates.
A `goto` is not kept, since the edit decides what runs next. Nor is an update that its channel refuses, which earlier releases could store.
An edit of an earlier checkpoint is a branch from before the update, so there the `Command` counts if it is sent again.

**Ruled out by reading.** A first step that clears the tasks, or in JavaScript just dropping the checkpoint's name, would take the asking node for finished, and so skip it. A refusal would break programs that edit a stopped thread.

**Test.** `test_an_update_is_there_after_an_edit` and the three that follow it, and their twins in `commands.test.ts`: 20 cases failed before in Python, and 4 in JavaScript. Of 210 cases of an earlier tester, only those of this bug changed their results.

**Cost.** Python wraps two more of LangGraph's private functions. JavaScript runs the reducers of those updates once more. A program that made up for the loss, in its edit or with a `Command`, now [adds its update twice](edit_then_answer_by_id_doubles_update.md).
If an earlier release's edit has erased an update, the same `Command` by id does not bring it back.

**Last fix.** In JavaScript an edit with no values, or as `__input__`, still erased the update. Now [an update is a revision of its checkpoint](../one-row-for-a-command.md), so an edit needs to know nothing of it, and the fix above is gone.
A branch from that checkpoint has the update too. The test is "an update is there after an edit with no values".
