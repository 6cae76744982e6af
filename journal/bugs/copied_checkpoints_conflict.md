# copied_checkpoints_conflict: checkpoints could not be copied in newest first

**Status:** fixed. **Kind:** broken promise (D92). **Found by** an independent tester.

**How it showed.** `put` raised `Conflict`, with one worker.

**Cause.** A checkpoint whose metadata said `loop` was taken for a run's.

**Fix.** Only a run's config makes it one.

**Test.** `test_checkpoints_can_be_copied_in_newest_first`.

**Cost.** None.
