# idle_node_refuses_search_fork: an idle small node cannot fork an FTS4 database that it made

**Status:** open. **Kind:** refusal, caused by the fix of fork_guest_reads_deleted_words. **Found by** an independent tester.

**How it showed.** With 256 MB, and 20 million occurrences of one word, every fork got 429, as an export always has.

**Cause.** The purge needs more than the tenant's share of memory, probably because FTS4 merges a word's whole list at once.

**What is left.** No fix has been tried in code. Forking without the purge when memory is short would bring back the leak. See also search_forks_refused.

**Test.** `idle_node_refuses_search_fork.py`, which is expected to fail.
