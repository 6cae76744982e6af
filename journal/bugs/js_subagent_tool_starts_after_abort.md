# js_subagent_tool_starts_after_abort: a tool started in a subagent after its run was aborted

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A run was aborted while a node of its subgraph waited. If that subgraph had `checkpointer: false` or a thread of its own, the node then started a tool.

**Cause.** The abort ended the calling node at once, so the gate took the tool for a queue's.

**Fix.** An attempt is at work for as long as the code of any node or task inside it is. Those of an unsaved subgraph count too, and none of them starts once the caller is given up.

**Test.** "after an abort, no tool starts in a subgraph that ...", in `attempts.test.ts`.

**Cost.** A queue that an aborted node began, and that passes no config, is refused until those nodes have ended too.
