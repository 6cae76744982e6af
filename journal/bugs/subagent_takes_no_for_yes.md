# subagent_takes_no_for_yes: a node was given a dead worker's "yes", though the new answer was "no"

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A subgraph under a thread id of its own was answered "yes" by id, and its worker died. A plain "no" then gave the node "yes".

**Cause.** Such a subgraph is a run of its own, and looked only at its own input for a new answer. So it went on with the kept one.

**Fix.** It also asks the run that called it, in both languages. That run's thread likewise says which question is shown.

**Test.** `test_a_new_answer_replaces_the_one_that_was_kept`, and its twin in `subagents.test.ts`.

**Cost.** None.
