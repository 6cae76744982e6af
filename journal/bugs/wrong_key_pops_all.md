# wrong_key_pops_all: one pop with the wrong key emptied an encrypted session

**Status:** fixed in part. **Kind:** lost data. **Found by** an independent tester, by reading.

**How it showed.** `EncryptedSession.pop_item` with another key removed every item, and returned `None`.

**Cause.** It pops until it can read an item. The SDK's own stores let it authenticate each one first, through a private method that `RoostSession` lacked.

**Fix.** The session has that method. It reads the newest item, has it authenticated, and removes it only if it is still the newest.
The SDK does not use the method through another wrapper, its own compaction included, or for a subclass that overrides `pop_item`. That is so for its own stores too.

**Test.** `test_a_pop_with_the_wrong_key_removes_nothing`.

**Cost.** One more request in an encrypted pop.
