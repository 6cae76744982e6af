# none_answer_hides_question: an answer of `None` is dropped, and hides its question

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In Python, `Command(resume={id: None})` raises nothing, and its node asks again. But `get_state` shows no question, `status` says `"idle"`, and another answer gets `ANSWER_IN_USE`.
LangGraph's own saver gives the node `None`, and the JavaScript saver gives it `null`.

**Cause.** The `Command`'s row stores the answer, but `Answers._ask` takes `None` to mean that there is none.

**Fix.** No value stands for the lack of an answer.

**Test.** `tests/repro/none_answer_hides_question.py`. The control answers `False`.
