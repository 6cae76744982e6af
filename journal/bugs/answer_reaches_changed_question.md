# answer_reaches_changed_question: an answer goes to a question whose value has changed

**Status:** fixed, but for a limit with a proof. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A "yes" by id to "pay 10" went to "pay 1000". Both savers do it, as do LangGraph's own.

**Cause.** A question's id comes from its task and its number, and not from its value.

**Fix.** [A question's id holds a digest of its value](../questions-by-value.md), so an answer is to one value. A question that has changed is asked, and the run then raises `QUESTION_CHANGED`.

**Test.** `test_an_answer_does_not_reach_a_question_that_has_changed` and the three after it, and "an answer does not reach a question whose value has changed" in `tools.test.ts`.

**Second fix.** An update or an edit excused a change, since `Command(resume="yes", update={"amount": 5})` is how LangGraph's users approve with a correction. But a node that has read the field and one that has had a new draft make the same calls, so both got the answer.
Now [nothing excuses a change](../questions-by-value.md#nothing-excuses-a-change), and JavaScript refuses with `QUESTION_UNSEEN` where it can see no value.
The tests are `test_neither_an_update_nor_an_edit_excuses_a_change` and the four after it, and their twins in `tools.test.ts`.

**Third fix.** In Python, a subgraph under another thread, with another saver or none, ran in LangGraph's own loop and took its answers by number. Now a graph that is given a guarded node's config is guarded too, whatever saves it, and so waits for its own saver's saves. JavaScript already compared such questions.
The tests are `test_one_that_roost_does_not_save_takes_an_answer_only_for_the_same_question` and its twin in `subagents.test.ts`.

**Cost.** A question that holds the time cannot be answered until its program computes that in a task, or leaves it out with `question_key`. An approval with a correction that shows in the question takes a second answer.

**The limit, and its proof.** `aa27ec44` stored the answers that a task had taken, and only its last question. The earlier values are in no row, so nothing can compare them. To ask those questions again would put a second answer to steps that have acted on the first.
A question that is still open when this release first reads it is compared, and its digest is kept.
