# encrypted_compaction_revives_cleared: the runner's summary brought back a cleared conversation

**Status:** fixed. **Kind:** lost data (an acknowledged removal). **Found by** an independent tester.

**How it showed.** An `EncryptedSession` lay between the SDK's compaction and a `RoostSession`. Another worker cleared the session during a turn, and the summary of that turn's response had the old history.

**Cause.** A compaction was watched only if it wrapped a `RoostSession` directly. But an `EncryptedSession` passes the request for a snapshot on, so the replacement went ahead unchecked.

**Fix.** Every compaction that the runner begins is watched, and belongs to whichever session is asked for its snapshot. The check is that of [expired_items_hide_removal](expired_items_hide_removal.md).

**Test.** `test_a_response_is_summarised_only_if_it_saw_no_item_that_was_removed`.

**Cost.** None beyond that check's.
