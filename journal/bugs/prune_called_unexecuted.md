# prune_called_unexecuted: `prune` said that nothing applied after it had pruned some threads

**Status:** fixed. **Kind:** wrong answer. **Found by** a reader of the code.

**How it showed.** The second of two threads was refused.

**Cause.** That thread's error became the call's.

**Fix.** After the first thread, a refusal is raised as `OutcomeUnknown`, with the number pruned.

**Test.** `test_a_prune_that_stops_midway_does_not_say_that_nothing_applied`.

**Cost.** None.
