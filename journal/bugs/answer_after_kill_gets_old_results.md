# answer_after_kill_gets_old_results: after a worker's death, a different answer gets what tasks did for the first

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** Told to pay A and B, a node paid A in a task, and its worker was killed. The thread still showed the question. Told to pay only B, it recorded A's receipt for B, and never paid B. Both savers do it, with a plain answer or one by id. So does `0629eded`, and in Python `f8073616`.

**Cause.** The refusal of [new_answer_gets_old_results](new_answer_gets_old_results.md) needs a saved error, and a death leaves none. So the new answer replaces the first, while LangGraph matches tasks by their order.

**Fix.** With [one row for a Command](../one-row-for-a-command.md), the answer is on record before the node starts, however that ends. Another is refused. A task's result is also matched to its arguments.

**Test.** `tests/repro/answer_after_kill_gets_old_results.py`.
