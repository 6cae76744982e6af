# only_question_needs_its_id: in Python, a plain answer to the only open question is refused if a neighbour was answered and failed

**Status:** open. **Kind:** needless refusal. **Found by** [an independent tester](../testers-of-the-whole.md#leads-with-no-script), as a lead.

**How it shows.** Two parallel nodes ask. One is answered and then fails, so only the other's question is shown. A plain answer raises LangGraph's "multiple pending interrupts".

**Cause,** going by the control. The failed node's question still counts as pending, though it has its answer.

**Test.** `tests/repro/only_question_needs_its_id.py` is expected to fail. In the control the first node does not fail, and the plain answer is taken.
