# recovery_passes_other_threads_breakpoint: a recovery passed the breakpoint of a sub-agent that had another thread

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A sub-agent with a thread id of its own had stopped before "pay". Its worker was killed during a parallel node, and the recovery paid.

**Cause.** Such a graph is a run of its own, which did not know that its caller's was a recovery.

**Fix.** In both savers it inherits [the lack of leave](copy_passes_subgraphs_breakpoint.md).

**Test.** `tests/repro/recovery_passes_other_threads_breakpoint.py`. It runs only Python's saver.

**Cost.** None.
