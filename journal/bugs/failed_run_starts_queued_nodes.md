# failed_run_starts_queued_nodes: a Python run started queued nodes after its `Conflict`

**Status:** open. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** Under `max_concurrency`, 16 of 20 `Send`s began after a save had failed. So did a node's retries.

**Cause.** `_loop.py` looks for a failure before a step, and not as each attempt begins.

**Fix.** None has been tried. TypeScript's guard checks in each attempt, and Python's should too.

**Test.** The script of this name, which is expected to fail.
