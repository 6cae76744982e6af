# search_forks_refused: most of 128 forks at once of a template with a search table get 429

**Status:** open. **Kind:** refusal, caused by the fix of fork_guest_reads_deleted_words. **Found by** an independent tester.

**How it showed.** A template of 3.5 MB had an FTS5 table that was filled in three commits, with no deletion. With the test bucket's `s3` latency, 100 and 107 of 128 forks were refused on a busy machine.

**Cause.** An index of two segments counts as unclean. Each fork makes its own purged copy, four at a time, and waits 10 s at most for a turn.

**What is left.** No fix has been tried in code. Searching the index's leaves for deletions would let a source that has none share again, but every fork would read the whole index, and a mistake in that search would leak. Running `'optimize'` on the template avoids it.

**Test.** None, since the tester's script judges by speed. `fork_outgrows_its_source.py` shows the same needless copy.
