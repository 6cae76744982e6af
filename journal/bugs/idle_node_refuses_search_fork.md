# idle_node_refuses_search_fork: an idle small node cannot fork an FTS4 database that it made

**Status:** fixed in part. **Kind:** refusal, caused by the fix of fork_guest_reads_deleted_words. **Found by** an independent tester.

**How it showed.** With 256 MB, and 20 million occurrences of one word, every fork got 429, as an export always has.

**Cause.** The purge needs more than the tenant's share of memory, probably because FTS4 merges a word's whole list at once.

**Fix.** An index with no deletion needs no merge (search_forks_refused). If it has one and the merge is refused memory, the index is rebuilt from the table's rows.

**Test.** `idle_node_refuses_search_fork.py`.

**What is left.** The export of that database still gets 429. A table with external content or none is not rebuilt, so after a deletion it still needs the memory.

**The test of what is left.** `tests/repro/small_node_refuses_search_export.py` is expected to fail. Such a node also answered 429 to the import of a like table that stock SQLite had written.
