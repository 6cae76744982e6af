# subgraph_save_dropped: a LangGraph run returned, though its subgraph had failed to save

**Status:** fixed for `interrupt()`; open for a subgraph's breakpoints without `durability="sync"`. **Kind:** lost data.

**How it showed.** Two workers answered the first of a subgraph's two questions. Both were shown the second, and only one answer was stored. The other's save had been refused with `Conflict`. Any other error of a save would do the same.

**Cause.** LangGraph raises the error of a background save only if no exception is on its way, and a subgraph stops by raising one. The root then stored the interrupt as usual.

**Fix.** The saver remembers that a subgraph's save has failed, until that subgraph is tried again, and raises the error when the same run's root stores an interrupt.

**Test.** `test_a_run_whose_subgraph_could_not_save_its_answer_does_not_show_the_next_question`, which fails without the fix under each durability.
The `exit` case of `test_a_run_whose_subgraph_could_not_save_does_not_stop_quietly_at_its_breakpoint` is expected to fail.

**Cost.** A saver remembers the errors of its last 1,024 such steps.

**What is left.** At an `interrupt_before` or `interrupt_after` the root stores nothing, so the saver may not be called again and cannot raise. With `sync`, LangGraph itself waits for each checkpoint and raises its error.
