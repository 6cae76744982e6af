# fork_keeps_merged_words: a fork kept deleted words of an FTS4 table after `merge=`

**Status:** fixed in part. **Kind:** leak. **Found by** an independent tester.

**How it showed.** With a prefix index, a deletion and `'merge=500,2'`, the fork's `_segments` had the deleted word.

**Cause.** A lone FTS3 or FTS4 segment passed for clean, but an incremental merge may keep deletions in its output.

**Fix.** A segment that an incremental merge wrote, which ends in a NULL block, is not trusted to be clean.

**Test.** `a_fork_has_no_deleted_words_that_an_incremental_merge_kept`.

**A second form.** If an index's only write was the deletion of a row that it never had, as is possible with external content, it passed for clean. Now only a segment that a full merge wrote is trusted, and any other is [read](../proving-an-index-clean.md). The test is `a_deletion_counts_although_it_is_the_only_write_that_an_index_has_had`.

**Cost.** The first fork of such a state reads its index.

**What is left.** A fork that an earlier release has made is never purged. `tests/repro/fork_keeps_merged_words.py` showed that.

The script is gone, since CI no longer builds `f8073616`.
