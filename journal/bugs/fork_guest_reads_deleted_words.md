# fork_guest_reads_deleted_words: a fork's guest could read words that were deleted before the fork

**Status:** fixed, unless SQLite cannot merge the index. **Kind:** leak. **Found by** a review of the limits that the manual admitted.

**How it showed.** `SELECT` on a search table's `_data` or `_segdir` in a fork gave words from its source's deleted rows.

**Cause.** A full-text index keeps deleted words in live rows until a merge, and a fork shared those pages.

**Fix.** A fork first looks whether an index, an R-tree or `sqlite_stat4` may have deleted data. If so, it is written from a copy that is purged as an export's is. An index of one fully merged segment has none, so a fork of that fork shares again.

**Test.** `a_fork_has_no_deleted_words_and_its_own_forks_share_again`.

**Cost.** Such a fork takes the time and storage of a copy, and may be larger than its source by the size of its indexes. An index of several segments is copied even if nothing was deleted from it. Any other fork reads its layers' indexes and its schema, unless the schema's pages are in the source's record. On one node of a busy machine, with 40 MB and the test bucket's `cloud` latency, two purged forks took 2.0 and 2.4 s (0.4 and 1.5 before), and three plain ones 0.7 to 1.1 s (0.5 to 0.9 before).

**What failed.** Running the purge as far as its first write cannot tell a clean index, since it rewrites every one. Denying reads of the inner tables would break dumps.

**What is left.** A fork or an export has its indexes as they are if one is damaged, and so has the export of a database in quarantine. If an index's only write ever was a `'delete'` of words that it did not have, it passes for clean.
