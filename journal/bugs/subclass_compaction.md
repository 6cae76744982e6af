# subclass_compaction: a subclass of `RoostSession` lost every turn if its worker died during a compaction

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** The SDK deleted the database, and the worker died before it added the summary.

**Cause.** The session declined the atomic replacement so as not to bypass a subclass's methods. Behind a wrapper such as `EncryptedSession` the SDK does not ask for it at all.

**Fix.** The replacement calls the subclass's `clear_session` and `add_items`. Meanwhile the base class only collects what they pass on, and then stores it in one transaction. Behind a wrapper, the session finds the SDK's refilling function on the stack and refuses with `UNSAFE_COMPACTION`. It also refuses the SDK's attempt to undo, which would pop another worker's turns.

**Test.** `test_a_death_during_the_compaction_of_a_subclass_leaves_the_old_history_or_the_new`, and `test_a_compaction_that_would_clear_and_refill_through_a_wrapper_is_refused`. Both fail without the fix.

**Cost.** A compaction with a wrapper between it and the session is refused where it used to run unsafely; the wrapper must go outermost. The refusal [wraps a private function](refill_from_another_task.md) of the SDK.

**Attacked.** See [manual_compaction](manual_compaction.md) for subclasses that read in other ways. By reading, nothing else was found.
