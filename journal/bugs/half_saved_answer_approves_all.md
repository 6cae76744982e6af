# half_saved_answer_approves_all: a stored answer that named no question approved the next one

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A worker died between the two saves of a plain "yes", or `f8073616` had taken it. Once the thread showed a second question, `invoke(None)` approved that too.

**Cause.** A stored answer with no record of its questions was taken to be for whatever the thread showed.

**Fix.** In both savers, an earlier run's plain answer now counts only through that record. It goes to the questions that the record names, or to the next if the record says that it is still open.

**Test.** `test_a_stored_answer_that_names_no_question_goes_to_none`, and its twin in `commands.test.ts`.

**Cost.** If a worker of `f8073616` dies in a node that it has given a plain answer, a worker of this release asks that question again.
