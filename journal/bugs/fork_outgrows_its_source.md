# fork_outgrows_its_source: a fork with a search table is larger than its source

**Status:** fixed. **Kind:** refusal, caused by the fix of fork_guest_reads_deleted_words. **Found by** an independent tester.

**How it showed.** A source of 9.7 MB gave a fork of 12.9 MB, which a quota of 2.3 times the source refused.

**Cause.** The purge writes the merged index before it frees the old one, and the fork stores the free pages too.

**Fix.** A source with no deletion is shared (search_forks_refused). A copy that has grown by its purge is written again with `VACUUM INTO`, which keeps rowids.

**Tests.** `fork_outgrows_its_source.py` and `a_purged_fork_is_no_larger_than_its_source_and_keeps_its_rowids`.

**Cost.** A second scratch file. A node whose disk has no room for it purges in memory, and that copy keeps its free pages.
Both ended when [moving the copy's last pages](export_outgrows_quota.md) took the place of the `VACUUM`.
