# fork_guest_reads_deleted_words: a fork's guest could read words that were deleted before the fork

**Status:** fixed for forks. **Kind:** leak. **Found by** a review of the limits that the manual admitted.

**How it showed.** `SELECT` on a search table's `_data` or `_segdir` in a fork gave words from its source's deleted rows.

**Cause.** A full-text index keeps deleted words in live rows until a merge, and a fork shared those pages.

**Fix.** A fork first looks whether an index, an R-tree or `sqlite_stat4` may have deleted data. If so, it is written from a copy that is purged as an export's is. An index of one fully merged segment has none, so a fork of that fork shares again.

**Test.** `a_fork_has_no_deleted_words_and_its_own_forks_share_again`.

**Cost.** Such a fork takes the time and storage of a copy. Any other fork reads its layers' indexes and its schema, unless the schema's pages are in the source's record. On one node of a busy machine, with 40 MB and the test bucket's `cloud` latency, two purged forks took 2.0 and 2.4 s (0.4 and 1.5 before), and three plain ones 0.7 to 1.1 s (0.5 to 0.9 before).

**What failed.** Running the purge as far as its first write cannot tell a clean index, since it rewrites every one. Denying reads of the inner tables would break dumps.

**When the merge fails.** A damaged index, a merge that ran out of time and one that passed SQLite's limit on memory or on a value all gave a copy with its indexes as they were. Now the index is rebuilt from the table's rows, if the table has them itself. Failing that, a fork gets 400. A purge that runs out of time gets 503, for an export too. The test is `a_search_index_that_cannot_be_merged_is_rebuilt_for_a_fork_or_else_the_fork_is_refused`; running out of time has none.

**What is left.** An export has its indexes as they are if the database is in quarantine, or if an index can be neither merged nor rebuilt. The manual has always said so, and refusing would leave the owner no way to save the database through a node.

**The test of what is left.** `the_export_of_a_database_in_quarantine_has_no_deleted_words` is expected to fail.
