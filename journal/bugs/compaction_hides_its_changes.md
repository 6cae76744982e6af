# compaction_hides_its_changes: a compaction erased the user's messages if a subclass's `add_items` read the session

**Status:** fixed. **Kind:** lost data. **Found by** a tester of the clients and connectors.

**How it showed.** A subclass of `RoostSession` skipped items that it had already. A compaction keeps the user's messages beside its summary, but only the summary was left.

**Cause.** In a compaction, `clear_session` and `add_items` were noted for one transaction, while `get_items` still read the database. So the subclass saw the old history after it had cleared that.

**Fix.** In a compaction all four methods work on the same list, which is read from the database if it is needed before a clear.

**Test.** `test_a_subclass_sees_its_own_changes_in_a_compaction`, in `clients/python/tests/test_compaction.py`, for subclasses that skip repeats, rewrite everything, or clear by popping.

**Cost.** A copy of the summary in memory.

**What failed.** Nothing.
