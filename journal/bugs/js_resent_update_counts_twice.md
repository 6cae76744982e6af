# js_resent_update_counts_twice: a `Command` that was sent again added its update twice

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** Two answers each added to a list and set a field. The node threw, the second was sent again, and the list had its item twice. So it did if an answer by id was repeated at the node's next question.

**Cause.** The fix of [js_second_update_not_saved](js_second_update_not_saved.md) noted how many updates preceded the shown questions. Dropping an overwritten field made that count wrong, and it knew nothing of ids.

**Fix.** Each update is stored with the ids of the questions that it was sent to, in the same save. A repeat replaces its first copy, in that one's place. The ids are a write to an unknown channel, which LangGraph and earlier releases ignore.

**Test.** `commands.test.ts`, plainly and by id.

**Cost.** One small row for each update, in place of a commit for the note. In Python a repeated update still counts twice, as under LangGraph's own savers.
