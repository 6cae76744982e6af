# changed_state_gets_old_result: a task that was given a state which was changed in place got the result for another change

**Status:** fixed in part. **Kind:** wrong answer. **Found by** [an independent tester](../testers-of-the-whole.md#leads-with-no-script), as a lead.

**How it showed.** A LangGraph node set its state's payee to Ann in place, and passed the state to a task. When it was resumed it set Bob, and got Ann's result with no error. Both savers did that.

**Cause.** A call also matches by a digest that has names in place of its caller's state, so that an update of the thread does not refuse it. That digest took a state which the node had changed for the one that it was given.

**Fix.** Each task notes its input's parts before it begins. A call's record has a digest of each field that has since been set, removed or edited at any depth, and a resume that matches by names must have made the same changes.
So the same change beside a `Command`'s update of another field still matches, and another change gets `CALL_CHANGED`. [The same change of an updated field](same_edit_refuses_answer.md) matches too.

A retry is compared only by the texts, numbers and the like that it has set before it first passes its state on. If one differs from the first attempt's, its calls are new ones, as with any other argument. An integer that takes the same step does not differ, so a node may count its tries.
A node that sets the time there runs its task again, as it does if it passes the time, and as LangGraph's own saver has it do. A refusal was weighed, but it would stop programs that `aa27ec44` finishes.

**What failed.** At first the changes were part of the digest itself. That [charged twice in a retry](retry_repeats_task_after_edit.md), and [refused a node for another's edit](others_edit_refuses_answer.md). Nothing says who has edited an object, or whether a retry means what it finds there.

**What is left.** A retry gets the first attempt's result in these cases. In each, to count the change would run a sound node's finished task again:

| the change | the sound node that looks the same |
|---|---|
| The failed attempt made it after the call, as in `except: state["model"] = "other"; raise`. | It notes the task's receipt in its state. No saver can tell these two apart. |
| The retry makes it in a collection. | It replaces the system message in a list to which the failed attempt has added a receipt, or a neighbour edits that list. |
| The retry makes it after a call has had the state. | That call's task sets the field, and the retry passes over that task. |
| It is an integer's same step, as from 0 to 100 and then to 200. | It counts its tries. |

A resumed node that leaves a change out gets the old result too, unless that was before its first call and nobody else has edited the state.

**Test.** `tests/repro/changed_state_gets_old_result.py`, also with `js`; `test_langgraph_given.py` and `given.test.ts`. `test_nor_does_one_that_edits_a_list` is expected to fail.

**Cost.** Each task walks its input once more, as each step and each result already did, and again for each call that is given it. In Python that takes 3 ms for 1,000 messages.
