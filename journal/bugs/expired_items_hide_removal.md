# expired_items_hide_removal: a compaction brought back a removed turn

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** An `EncryptedSession` had an expired turn, and another worker popped the latest. `run_compaction` succeeded, and its summary had that turn.

**Cause.** `note_whole_history` compared counts, and the session's count included expired items that the response never saw.

**Fix.** A response is compared with the history as the model is shown it, and never with the stored rows. Once a session object has missed an item that it had seen,
a compaction reads the history through its wrappers and subclasses. A summary of the response may replace it only if the response saw exactly those items.

**Test.** The script of this name, and `test_a_response_is_summarised_only_if_it_saw_no_item_that_was_removed`.

**Cost.** One more read in a compaction that follows a removal.
