# edit_skips_remembering_subgraph: after an edit, a subgraph that remembers gave its previous result

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A second turn stopped before a subgraph that has `checkpointer=True`, and was edited. On resuming, the subgraph ran no node, and its first result replaced the edit.

**Cause.** An edit changes the parent's checkpoint id, so the fix of [subgraph_gives_previous_result](subgraph_gives_previous_result.md) could not tell calls apart, and always resumed.

**Fix.** In both languages, the subgraph's call counts as an earlier one if the parent has finished a step since. A prune after the edit takes that step's checkpoint, so it leaves the id in the `versions` of those that stay. Only Python prunes, and an earlier release's prune leaves no such note.

**Test.** `test_langgraph_guards.py` and `guards.test.ts`, with one edit and two, before a call and in the middle of one. Python's also prunes after each edit.

**Cost.** A search of the parent's history, only in the step after an edit.
