# orphan_subgraph_takes_approval: a dead run's subgraph took the approval of an earlier question

**Status:** fixed. **Kind:** wrong answer. **Found by** the developer of [the stamp](../one-stamp.md), by asking what it leaves.

**How it showed.** Under `"exit"` or `"async"`, a subgraph with `checkpointer=True` saved the question "9000?", and its worker died before the root saved. The thread still showed "5?", and "yes" paid 9000.

**Cause.** A subgraph resumes from its latest checkpoint, whichever root checkpoint that was made for.

**Fix.** In both savers, a subgraph passes over its checkpoints that name a root checkpoint later than any which is saved.

**Test.** `test_an_answer_goes_to_the_question_shown_though_a_dead_runs_subgraph_saved_another`, and its twin in `guards.test.ts`.

**Cost.** A few reads, only after such a death. Once the root has saved a later checkpoint, the dead run's count as the subgraph's memory.
