# import_applies_after_its_504: an import that was told 504 applied afterwards, and erased an acknowledged write

**Status:** fixed. **Kind:** lost data. **Found by** a tester of the core.

**How it showed.** With real nodes, the bucket held up a keyed import's layers, and the reads of its database's creation marker. At 110 s the client got 504, looked, found the old contents, and wrote a row. Two seconds later the import applied.

**Cause.** An import [watches its key](late_import_misses_its_key.md) while it uploads, and gives up if the owner does not answer. That dropped the import wherever it was, even while it waited for the owner's swap.
So it skipped the router's wait, which holds a 504 back until no attempt can commit.

**Fix.** That watch can end the import only until the owner has answered the import's own `Prepare`. From then on the writing of the layers has a watch of its own, as a fork's has, which ends before the swap is asked for.
One cell says which came first, the answer or the failure. What the first watch has found is now heeded at that same moment, and not before the `Prepare`, during which the other copy's record could expire.

**Test.** `an_import_that_is_not_found_after_its_504_never_applies` in the simulator's `salvage.rs`, which failed before. The expiry during a `Prepare` was found by reading, and has no test.

**Cost.** None.

**What failed.** Nothing.
