# limit_orphans_tool_output: a limit gave the model a tool's output without its call

**Status:** fixed. **Kind:** broken promise (D93). **Found by** an independent tester.

**How it showed.** A session's limit fell between the two, under a compaction session.

**Cause.** The session lacked the SDK's hook that tells the runner of a limit through a wrapper.

**Fix.** It has that hook.

**Test.** `tests/repro/limit_orphans_tool_output.py`.

**Cost.** Two more private names of the SDK.
