# search_forks_refused: most of 128 forks at once of a template with a search table get 429

**Status:** fixed in part. **Kind:** refusal, caused by the fix of fork_guest_reads_deleted_words. **Found by** an independent tester.

**How it showed.** A template of 3.5 MB had an FTS5 table that was filled in three commits, with no deletion. With the test bucket's `s3` latency, 100 and 107 of 128 forks were refused on a busy machine.

**Cause.** An index of two segments counts as unclean. Each fork makes its own purged copy, four at a time, and waits 10 s at most for a turn.

**Fix.** An inspection reads the index and proves that it has no deletion: see [the design](../proving-an-index-clean.md). Such a source is shared again. A node remembers the verdict for a state, so forks that come together, or later, share one inspection. A fork that must copy waits for as long as other copies of its source keep finishing. (A wait with no limit failed: forks at a node that was cut off from the bucket outlasted their 20 s.)

**Tests.** `forks_share_a_search_index_of_several_segments_and_only_the_first_reads_it`, `forks_that_must_copy_wait_for_each_other_for_as_long_as_that_takes`, the engine's `a_search_index_from_which_nothing_was_deleted_is_known_to_be_clean`, and `fork_outgrows_its_source.py`.

**Cost.** The first fork of a state at each node reads its search indexes, unless they are fully merged.

**What is left.** An index with no deletion is still copied if the proof fails: FTS4 with `order=desc` and several segments, an FTS5 merge that is half done and has consumed a whole segment, or FTS3 docids too scattered for the inspection's memory.

**The test of what is left.** `a_fork_shares_a_search_index_in_descending_order_from_which_nothing_was_deleted`, in the simulator, is expected to fail.
