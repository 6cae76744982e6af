# update_state_erases_command_update: an edit erases the update of a `Command` whose step has not ended

**Status:** open; a regression within it is fixed in Python. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A `Command` answered a node's first question and added a note, which `get_state` showed. `update_state` of another field then removed the note. LangGraph's own savers do the same.
In JavaScript it takes an edit whose config names the checkpoint.

**Cause.** Until its step ends, an update is only among the checkpoint's pending writes, which LangGraph's edit leaves out.

**The regression.** The same `Command`, sent again by id, used to bring the note back. [The search for copies](resent_command_counts_at_next_step.md) found its mark, and so dropped it. Python now ignores the marks of a step that an edit has cut short.
JavaScript does not, since most of its edits keep the update, which would then count twice. There the note must be sent in a different `Command` or an edit.

**Test.** `test_an_update_is_there_after_an_edit` passes with the `Command` sent again, and is expected to fail without. So is its twin in `commands.test.ts`.

**What is left.** No fix of the loss has been tried, for lack of time. The saver's wrapper of `bulk_update_state` could have the channels take those writes first.
