# resent_command_counts_at_next_step: a `Command` by id counted again once its node had ended

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** `Command(resume={id: "yes"}, update={"refunds": [50]})` was sent twice, and left two refunds. A late copy also set back a field that a later answer had corrected. Both savers did so, as LangGraph's own do.

**Cause.** A `Command`'s mark was looked for only among the writes of the present checkpoint, and went when its update was replaced.

**Fix.** A `Command` by id leaves a mark that stays. If the thread shows none of its questions, the saver looks for that mark at the checkpoint and its ancestors, and a copy then changes nothing.
To drop every update that comes with a stale id would need no search, but would lose a second reviewer's note with no error.

In Python the digest also sorts the members of sets, whose order differs between processes.

**Test.** `test_a_command_by_id_counts_once_though_its_node_has_ended`, `test_a_late_copy_sets_no_value_back`, their twins in `commands.test.ts`, and `test_equal_sets_in_another_order_are_a_repeat`.

**Cost.** One small row for each such `Command`, and one read along the thread's history for one whose questions are past. A copy counts again if a prune has taken the first one's checkpoint, or if an earlier release saved that with no mark.

**A lead that nobody followed.** The tester also saw a plain `Command` count twice when its worker had died between the update's save and the answer's, and a run with no input had then asked again. That run notes a stop, after which an equal `Command` is new.
