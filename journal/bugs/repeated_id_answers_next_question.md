# repeated_id_answers_next_question: a "yes" that was sent twice by id approved the next question too

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A node asked "Pay 5?" and then "Pay 9000?". The answer to the first was sent twice by its id, as the READMEs advise, and 9000 was paid.

**Cause.** LangGraph lets the id of a node's first question answer any later one, since its old releases gave them all that id. The savers allowed it if the later one was shown, which is just what a repeat finds.

**Fix.** An id answers only its own question, in both languages.

**Test.** `test_langgraph_answers.py` and `commands.test.ts`.

**Cost.** A program that kept the first id for all of a node's questions must use each question's own.
