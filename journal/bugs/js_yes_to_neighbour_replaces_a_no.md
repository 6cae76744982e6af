# js_yes_to_neighbour_replaces_a_no: a plain answer to one question replaced another's

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the fix of [no_after_an_error_is_taken_for_yes](no_after_an_error_is_taken_for_yes.md), which caused it. It was never released.

**How it showed.** Two parallel nodes of LangGraph.js asked. "Pay?" was told no by its id, and its node raised. A plain "yes" for the other question also paid.

**Cause.** LangGraph.js takes a plain answer while several questions are shown, and the saver took it for a new answer to each. Python refuses such an answer.

**Fix.** A plain answer replaces another only if the thread shows no other question.

**Test.** "a plain answer to one of two questions does not replace the other's", in `commands.test.ts`.

**Cost.** To change such an answer, send it by id.
