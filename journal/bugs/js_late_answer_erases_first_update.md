# js_late_answer_erases_first_update: a late answer's update replaced that of the answer which counted

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** In LangGraph.js two reviewers answered one question by its id, each with a note. The node had acted on the first note and gone on to its next question. The second note replaced it.

**Cause.** Any update to the same ids passed for a repeat.

**Fix.** An update to questions that the thread no longer shows replaces no addition, and nor does one that follows a stop. A true repeat is [known by its digest](resent_command_counts_at_next_step.md). Python already kept both.

**Test.** "a late answer's update does not replace that of the one which counted", in `commands.test.ts`.

**Cost.** None. The late answer itself is still ignored, and a late value of a field that has no reducer still stands.
