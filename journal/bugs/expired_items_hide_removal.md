# expired_items_hide_removal: a compaction brought back a removed turn

**Status:** open. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** An `EncryptedSession` had an expired turn, and another worker popped the latest. `run_compaction` succeeded, and its summary had that turn.

**Cause.** `note_whole_history` compares counts, and the session's count includes expired items that the response never saw.

**Fix.** None has been tried.

**Test.** The script of this name, which is expected to fail.
