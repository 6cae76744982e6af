# approved_tool_runs_twice: a `ToolNode` runs its finished tools again for a neighbour's question

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** Two calls of one `ToolNode` each asked. After both were approved, the first had run twice.

**Cause.** The node is one task, and nothing saves a tool's result before the node ends.

**Fix.** A call that asks or fails waits for its neighbours, and the results of those that have finished are saved with its question or its error. A resume passes over them.
Each call counts its own tasks and questions, so one that is passed over shifts no other's. Its answers stay its own, or an equal call would take them and run unapproved.

**Test.** `test_langgraph_tools.py`, and `tools.test.ts`.
