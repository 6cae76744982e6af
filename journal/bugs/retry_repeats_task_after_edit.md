# retry_repeats_task_after_edit: a retry ran a finished task again if its node had edited the state since

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester. The fix of [changed_state_gets_old_result](changed_state_gets_old_result.md) caused it, and no release had it.

**How it showed.** A node gave its state to a task that charged a card, noted the receipt in that state, and failed. Its retry charged again, in both savers.

**Cause.** A retry is given the object that the last attempt has edited, and the call's digest had every edit so far.

**Fix.** The digest has only names again. The edits are recorded beside it, and are compared only with an earlier run's.

**Test.** `test_what_another_has_changed_of_the_state_changes_no_call`, and its twin in `given.test.ts`.

**Cost.** A retry that makes another change [can get the old result](changed_state_gets_old_result.md) again.
