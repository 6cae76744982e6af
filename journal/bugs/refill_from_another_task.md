# refill_from_another_task: a wrapper that works in tasks of its own let the SDK clear a session and refill it

**Status:** fixed. **Kind:** lost data.

**How it showed.** A wrapper between the compaction and the session called it through `asyncio.create_task`, as `shield` and `wait_for` do. The compaction deleted the database, with a turn that another worker had just added.

**Cause.** [The refusal](subclass_compaction.md) looked for the SDK on its own task's stack alone.

**Fix.** Before it clears or pops, a session also looks at what the event loop's other tasks are waiting in. It refuses if one is refilling a wrapper that has its id.

**Test.** `test_a_wrapper_that_works_in_tasks_of_its_own_cannot_clear_and_refill_either`. It fails without the fix.

**Cost.** `clear_session` and `pop_item` visit every task of the loop. Reads and additions do not.

**Limits.** A wrapper that has another `session_id`, or that calls from another event loop, cannot be told from the application.
