# refused_answer_is_kept: a node acted on an answer that LangGraph had refused

**Status:** fixed, and never released. **Kind:** wrong answer. **Found by** a developer, with a tester's random graphs.

**How it showed.** Two parallel nodes had asked. A plain `Command(resume=...)` raised, since it named neither. The next run gave that answer to a node all the same. In JavaScript it took a strict resume.

**Cause.** The savers keep their own copy of a plain answer, with the ids of its questions. They saved it before LangGraph had looked at the input.

**Fix.** They save it once LangGraph has taken the input, which is still before any node starts.

**Test.** `test_an_answer_that_langgraph_refuses_is_not_kept`, and its twin in `commands.test.ts`.

**Cost.** None.
