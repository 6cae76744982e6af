# copy_passes_subgraphs_breakpoint: the copy of an answer passed a subgraph's breakpoint

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In both savers, an answer by id led to a step in which a subgraph stopped before "pay", while a parallel node failed or asked. The copy of that answer paid.

**Cause.** Only the root knew that its input was a copy, and it stayed paused only if its whole step had stopped at a breakpoint.

**Fix.** The run knows that it has no leave. A subgraph that it resumes stays at its breakpoint, unless a task of that step has saved something, or its caller passes no input or a `Command` of its own.

**Test.** `tests/repro/copy_passes_subgraphs_breakpoint.py`, `test_a_copy_passes_no_subgraphs_breakpoint_but_goes_on_beyond_it`, and its twin in `repeats.test.ts`.

**Cost.** None.
