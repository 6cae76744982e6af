# answer_after_kill_gets_old_results: after a worker's death, a different answer gets what tasks did for the first

**Status:** open. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** Told to pay A and B, a node paid A in a task, and its worker was killed. The thread still showed the question. Told to pay only B, it recorded A's receipt for B, and never paid B. Both savers do it, with a plain answer or one by id. So does `0629eded`, and in Python `f8073616`.

**Cause.** The refusal of [new_answer_gets_old_results](new_answer_gets_old_results.md) needs a saved error, and a death leaves none. So the new answer replaces the first, while LangGraph matches tasks by their order.

**Test.** `tests/repro/answer_after_kill_gets_old_results.py` is expected to fail.

**What is left.** It was found after the round's last fixes, and no fix was tried.
