# fork_outgrows_its_source: a fork with a search table is larger than its source

**Status:** open. **Kind:** refusal, caused by the fix of fork_guest_reads_deleted_words. **Found by** an independent tester.

**How it showed.** A source of 9.7 MB gave a fork of 12.9 MB, which a quota of 2.3 times the source refused.

**Cause.** The purge writes the merged index before it frees the old one, and the fork stores the free pages too.

**What is left.** No fix has been tried in code. `VACUUM INTO` after the purge would drop those pages and keep rowids, at the cost of a second scratch file. See also search_forks_refused.

**Test.** `fork_outgrows_its_source.py`, which is expected to fail.
