# fork_keeps_merged_words: a fork kept deleted words of an FTS4 table after `merge=`

**Status:** fixed in the form that was found. **Kind:** leak. **Found by** an independent tester.

**How it showed.** With a prefix index, a deletion and `'merge=500,2'`, the fork's `_segments` had the deleted word.

**Cause.** A lone FTS3 or FTS4 segment passed for clean, but an incremental merge may keep deletions in its output.

**Fix.** A segment that an incremental merge wrote, which ends in a NULL block, makes the fork a purged copy.

**Test.** `a_fork_has_no_deleted_words_that_an_incremental_merge_kept`.

**Cost.** Such a source is copied even if nothing was deleted from it, until `'optimize'` is run on it.

**What is left.** If an index's only write was the deletion of a row that it never had, as is possible with external content, it still passes for clean. That has no test.
