# retry_shifts_task_results: after a node's retry, a later call of a task gets an earlier call's result

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A node called a task to draft, raised, was retried by its policy, drafted again and asked a question. After the answer, its call of that task to pay never ran, and was given the draft. Both savers do it, as do `f8073616` and LangGraph's own saver.

**Cause,** by reading. LangGraph does not reset its count of a node's calls between attempts, and a resumed run counts from zero.

**Fix.** Each attempt counts its calls from zero, and [a call is matched by its function and arguments](../one-row-for-a-command.md#calls).
The same cause made a retried subgraph begin again in another namespace, and so drop its answer.

**Test.** `test_a_retry_gives_no_later_call_an_earlier_ones_result`, and `test_a_question_in_a_retried_call_takes_its_answer`.

**Cost.** A retry reuses the results of equal calls that have finished. A node that wants a fresh one must vary an argument, or have the task raise.
