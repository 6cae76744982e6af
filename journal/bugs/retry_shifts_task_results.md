# retry_shifts_task_results: after a node's retry, a later call of a task gets an earlier call's result

**Status:** open. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A node called a task to draft, raised, was retried by its policy, drafted again and asked a question. After the answer, its call of that task to pay never ran, and was given the draft. Both savers do it, as do `f8073616` and LangGraph's own saver.

**Cause,** by reading. LangGraph does not reset its count of a node's calls between attempts, and a resumed run counts from zero.

**Test.** `test_a_retry_gives_no_later_call_an_earlier_ones_result` is expected to fail.

**What is left.** It was found after the round's last fixes, and no fix was tried.
