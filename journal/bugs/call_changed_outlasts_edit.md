# call_changed_outlasts_edit: `CALL_CHANGED` in a subgraph that remembers outlasts the edit that its message advises

**Status:** open. **Kind:** needless refusal. **Found by** [an independent tester](../testers-of-the-whole.md#leads-with-no-script), as a lead.

**How it shows.** A resume is refused inside a subgraph that has `checkpointer=True`. The step is begun again with `update_state` on the root, and both a resume and an answer are refused again. The tester once ended that with an edit of the subgraph.

**Cause,** going by the control. Such a subgraph goes on from its own last checkpoint, which has the earlier call, whatever was done to the root.

**Test.** `tests/repro/call_changed_outlasts_edit.py` is expected to fail. It plays Python's saver alone. In the control the subgraph does not remember, and the edit ends the refusal.
