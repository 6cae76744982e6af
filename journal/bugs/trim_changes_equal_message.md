# trim_changes_equal_message: removing one of two equal messages changes the other

**Status:** fixed in part. **Kind:** needless refusal. **Found by** an independent tester. The fix of [ids_and_errors_pass_for_equal](ids_and_errors_pass_for_equal.md) caused it, and no release had it.

**How it showed.** A thread had "continue" twice, and a node gave the later message to a task. The answer's update removed the earlier one, and each resume got `CALL_CHANGED`.

**Cause.** A message counts by its rank among the state's equal messages, and that fell from 1 to 0.

**Fix.** A call also matches by the ids of those messages, and such a match comes first.

**What is left.** A question has only one digest, so one that holds such a message gets `QUESTION_CHANGED`, and is asked once more. With no rank, a "yes" could reach the other message. With the id, an answer could not add the draft that it was shown.

**Test.** `test_a_message_keeps_its_result_when_an_equal_one_is_removed`, and its twin in `given.test.ts`. `test_and_so_does_it_keep_its_answer` is expected to fail.

**Cost.** One more digest of each call's arguments.
