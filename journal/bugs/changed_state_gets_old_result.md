# changed_state_gets_old_result: a task that was given a state which was changed in place got the result for another change

**Status:** fixed. **Kind:** wrong answer. **Found by** [an independent tester](../testers-of-the-whole.md#leads-with-no-script), as a lead.

**How it showed.** A LangGraph node set its state's payee to Ann in place, and passed the state to a task. When it was resumed it set Bob, and got Ann's result with no error. Both savers did that.

**Cause.** A call also matches by a digest that has names in place of its caller's state, so that an update of the thread does not refuse it. That digest took a state which the node had changed for the one that it was given.

**Fix.** A name stands only for what the node was given. Each task notes its input's parts before it begins, and a field that has since been set, removed or edited at any depth counts as data.
So the same change beside a `Command`'s update still matches, and another change gets `CALL_CHANGED`.

**Test.** `tests/repro/changed_state_gets_old_result.py`, also with `js`; `test_langgraph_given.py` and `given.test.ts`.

**Cost.** Each task walks its input once more, as each step and each result already did, and again for each call. In Python that takes 3 ms for 1,000 messages.
A task that edits its caller's state is not run again in a resume. So a later call that is given that state has really changed, and is now refused.
