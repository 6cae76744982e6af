# same_answer_is_refused: the same answer, sent again after a node's error, got `ANSWER_IN_USE`

**Status:** fixed. **Kind:** needless refusal. **Found by** a tester of the fix of [new_answer_gets_old_results](new_answer_gets_old_results.md), which caused it. It was never released.

**How it showed.** A node called a task, was answered, and raised. Each retry of that `Command` was refused if the node had changed the answer in place, or in JavaScript if the answer held a `Date` or an instance of a class.

**Cause.** The new answer was compared with the stored one, which had been through the node and the serializer.

**Fix.** The failure's note has a digest of the answer as it was given, and an answer with that digest is the same. JavaScript also takes one whose JSON is that of the stored answer.

**Test.** `test_the_same_answer_is_taken_though_its_node_has_changed_it`, and its twin in `commands.test.ts`.

**Cost.** A digest of each answer. One that its node changed in place is still refused if no run that was sent it has left a note, as after an earlier release's failure. A run with no input goes on.
