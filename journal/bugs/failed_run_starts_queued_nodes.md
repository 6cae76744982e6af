# failed_run_starts_queued_nodes: a Python run started queued nodes after its `Conflict`

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** Under `max_concurrency`, 16 of 20 `Send`s began after a save had failed. So did a node's retries.

**Cause.** `_loop.py` looked for a failure before a step, and not as each attempt begins.

**Fix.** Each attempt looks for a failure as it begins (`_attempts.py`). The run's failure also wins over the error of a node that swallowed it.

**Test.** The script of this name, and `test_a_node_is_not_retried_once_a_save_has_failed`.

**Cost.** None.
