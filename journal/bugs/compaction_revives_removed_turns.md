# compaction_revives_removed_turns: a summary brought back turns that had been removed

**Status:** fixed. **Kind:** lost data (an acknowledged removal). **Found by** an independent tester.

**How it showed.** After another worker's clear or pop, a compaction from a response's id stored a summary of what had gone.

**Cause.** It checked that the response had seen every stored item, which a shorter session passes.

**Fix.** If an item that the session object has seen is gone, and the response saw more items than there are, that response does not stand for the session. `run_compaction` raises `Conflict`, and the runner summarises the stored items or skips.

**Test.** `tests/repro/compaction_revives_removed_turns.py`.

**Cost.** A program that also shows its model items which it never stores gets that refusal after any removal, until it compacts in the input mode.
