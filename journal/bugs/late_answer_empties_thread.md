# late_answer_empties_thread: after a prune, a repeated answer to a subgraph emptied its LangGraph thread

**Status:** fixed. **Kind:** lost data. **Found by** a tester of the fixes to the Python package, which did not cause it.

**How it showed.** A subgraph's question was answered and the thread pruned. The answer was sent again, with the config that the subgraph had when it asked. The thread's state was then empty.

**Cause.** The root's checkpoint of that time was gone, so LangGraph began from an empty one. Its first save looked like one that was made by hand, which rests on no read.

**Fix.** A run or an update that asks for a checkpoint which is gone, in a thread that has others, raises `Conflict`.

**Test.** `test_a_late_answer_to_a_subgraph_does_not_empty_a_pruned_thread` and `test_nor_does_an_update_of_a_checkpoint_that_is_gone`, in `clients/python/tests/test_langgraph_pruning.py`.

**Cost.** One more read in that case. A run from an id that never existed raises too, where other savers start afresh.

**What failed.** Doing so only for the root's checkpoints. The attack on that found a subgraph that began again and repeated a finished step, before it was refused:
`test_a_subgraph_does_not_start_again_for_an_answer_to_a_checkpoint_that_is_gone`.
