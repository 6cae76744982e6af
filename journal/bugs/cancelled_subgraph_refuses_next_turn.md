# cancelled_subgraph_refuses_next_turn: a subgraph saved after its cancelled run, and the next turn got `Conflict`

**Status:** fixed. **Kind:** needless refusal. **Found by** an independent tester.

**How it showed.** A Python `ainvoke` was cancelled while a synchronous node was inside a subgraph. That went on in its thread and saved, between the next turn's read and its first save. It happened in 3 of about 210 such turns.

**Cause.** Nothing refused the saves of a run that had ended.

**Fix.** Once the root's saves are done, a subgraph whose caller was given up can begin no more, and fails. The root waits for those that began in time.
JavaScript [waits for them](js_aborted_subgraph_refuses_next_turn.md).

**Test.** `test_a_subgraph_saves_nothing_after_its_cancelled_run_has_ended`.

**Cost.** That node's result is not kept, so a resumed run repeats the node, as after a death.
