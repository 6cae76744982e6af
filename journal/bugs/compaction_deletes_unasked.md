# compaction_deletes_unasked: a compaction deleted every item, though the subclass had passed on no clear

**Status:** fixed. **Kind:** lost data. **Found by** a tester of the clients and connectors.

**How it showed.** A subclass of `RoostSession` kept its whole transcript: its `clear_session` only added a mark. A compaction deleted the transcript.

**Cause.** The transaction that stores a subclass's compaction always began by deleting everything.

**Fix.** It deletes only what [the subclass's methods have removed](compaction_hides_its_changes.md).

**Test.** `test_a_compaction_deletes_only_what_a_subclass_does`, in `clients/python/tests/test_compaction.py`.

**Cost.** One more read of the session, for a subclass that adds before it has cleared.

**What failed.** Nothing.
