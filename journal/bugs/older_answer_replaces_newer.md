# older_answer_replaces_newer: `invoke(None)` replaced an earlier saver's newer answer with an older one

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, by reading.

**How it showed.** A worker took "yes" and died. One of `f8073616` took "no", and died too. `invoke(None)` then acted on "yes". The tests make that release's save by hand.

**Cause.** Our copy of a plain answer always replaced LangGraph's, which is the only one that `f8073616` saves.

**Fix.** If the two copies differ, neither counts, and the question is asked again. To prefer LangGraph's would be wrong too: it names no question, and is the older one if a worker died between the two saves.

**Test.** `test_an_answer_does_not_replace_the_newer_one_of_an_earlier_release`, and its twin in `commands.test.ts`.

**Cost.** That question must be answered again.
