# answer_kept_without_its_update: a later run acted on an answer whose update was never saved

**Status:** fixed. **Kind:** wrong answer. **Found by** a developer, fixing second_update_in_python.

**How it showed.** The save of the update in `Command(resume="yes", update={"amount": 5})` failed. `invoke(None)` then paid 9000. Both savers did so, plainly and by id.

**Cause.** The saver's copy of the answer and LangGraph's save of the update went in parallel.

**Fix.** The answer's save waits for the update's.

**Test.** `test_an_answer_is_not_kept_without_its_update`, and its twin in `commands.test.ts`.

**Cost.** An answer that has an update waits for two commits in a row.
