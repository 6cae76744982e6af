# others_edit_refuses_answer: an edit in place by a task or a neighbour refused every answer

**Status:** fixed. **Kind:** needless refusal. **Found by** an independent tester. The fix of [changed_state_gets_old_result](changed_state_gets_old_result.md) caused it, and no release had it.

**How it showed.** A task, or a parallel node, appended to a list of the state. The node gave that state to another task, and asked. Every answer got `CALL_CHANGED`, in both savers.

**Cause.** A resume does not run the finished editor, so the list had changed only in the first run.

**Fix.** A resume may lack an edit that the record has, if an earlier call or attempt had the state, or the step has saved an edit.

**Test.** `test_what_another_has_changed_of_the_state_changes_no_call`, and its twin in `given.test.ts`.

**Cost.** In those cases, a change that the resumed node itself leaves out [goes unseen](changed_state_gets_old_result.md).
