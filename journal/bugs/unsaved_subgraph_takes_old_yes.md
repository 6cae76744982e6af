# unsaved_subgraph_takes_old_yes: a subgraph with `checkpointer=False` took the "yes" of an earlier question

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A Python node called a subgraph that asked "Pay 5?", and then an unsaved one that asked "Pay 9000?". After one "yes", `invoke(None)` paid both.

**Cause.** Such a subgraph's question has a new id in every run, so it was allowed any plain answer, even a stored one.

**Fix.** It takes a plain answer only if no earlier run can have used that one. JavaScript did not have the fault.

**Test.** `test_langgraph_answers.py`.

**Cost.** If a run fails after such a subgraph has taken its answer, the next run asks again.
