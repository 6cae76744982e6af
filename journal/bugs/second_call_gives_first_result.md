# second_call_gives_first_result: after a resume, a second task's call of a subgraph gave the first call's result

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** An entrypoint called a subgraph that has `checkpointer=True` from a task, asked a question, and called it again. The second call ran no node. Both savers did so.

**Cause.** Calls were told apart only by the parent's checkpoint, which all of an entrypoint's tasks share.

**Fix.** A subgraph's checkpoint also names the task that called it, under a key of its `versions` that earlier releases ignore.

**Test.** `test_after_a_resume_another_tasks_call_of_a_subgraph_that_remembers_runs`, and its twin in `commands.test.ts`.

**Cost.** About 50 bytes in each checkpoint of a subgraph. A first call that an earlier release saved is still taken for the second.
