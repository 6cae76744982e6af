# subgraph_gives_previous_result: after a death, a subgraph that remembers dropped its input

**Status:** fixed. **Kind:** wrong answer. **Found by** the author of [the table of cases](../one-stamp.md#the-table-of-cases).

**How it showed.** A worker died just before the first save of a subgraph that has `checkpointer=True`. `invoke(None)` ran none of its nodes, and gave the result of its previous call.

**Cause.** A run that resumes tells each subgraph of its first step to resume, and LangGraph does not ask which call that subgraph's latest checkpoint is of.

**Fix.** A checkpoint names its parents' checkpoints. If its direct parent's present one is not among them, the subgraph takes its input as a new call does, in both languages.
An update or a fork changes the parent's id in the middle of a call: see [edit_skips_remembering_subgraph](edit_skips_remembering_subgraph.md).

**What failed.** The first fix compared all the parents. After a replay those include stale ones, so a subgraph began again and ran its nodes twice. Random histories, compared with LangGraph's own saver, found that.

**Test.** The shape "a subgraph that remembers a finished call" in `saver-cases.json`, with the worker's death.

**Cost.** None.
