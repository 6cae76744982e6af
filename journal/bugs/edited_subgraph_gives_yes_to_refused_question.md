# edited_subgraph_gives_yes_to_refused_question: after an edit, an answer went to a question that had been refused

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A subgraph's node asked "Delete the account?", was told no, and asked "Send a receipt?". The subgraph was edited. The thread still showed the receipt, and "yes" deleted the account. Both savers did so, as LangGraph's own do.

**Cause.** An edit begins the node again under a new task id, so the saver gave the answer to whichever question came first.

**Fix.** The saver reads the checkpoint from before the edit. A question takes the answer only if it would have had the shown id under that checkpoint's task ids: it is then of the same node or task, and has the same number.
Any other is asked. This stores nothing new, so it serves threads of earlier releases too.

**Test.** `test_an_edited_subgraph_takes_no_answer_to_a_later_question`, and its twin in `commands.test.ts`.

**Cost.** One read for each edit. The shown question is asked once more if it is in a subgraph inside the edited one, if another task of its step has asked too, or if the edit is of an earlier checkpoint or was followed by a prune.
A node in a loop takes the answer at its next visit, whichever visit asked.
