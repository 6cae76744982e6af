# changed_state_gets_old_result: a task that is given a state which was changed in place gets the result for another change

**Status:** open. **Kind:** wrong answer. **Found by** [an independent tester](../testers-of-the-whole.md#leads-with-no-script), as a lead.

**How it shows.** A LangGraph node sets its state's payee to Ann in place, and passes the state to a task. When it is resumed it sets Bob, and gets Ann's result with no error. Both savers do that.

**Cause.** A call also matches by a digest that has names in place of its caller's state, so that an edit of the thread does not refuse it. That digest takes a state which the node has changed for the one that it was given.

**Test.** `tests/repro/changed_state_gets_old_result.py`, also with `js`, is expected to fail. The control passes a changed copy, and gets `CALL_CHANGED`.
