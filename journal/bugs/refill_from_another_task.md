# refill_from_another_task: a wrapper that works in tasks of its own let the SDK clear a session and refill it

**Status:** fixed; open for a wrapper that has another id and also leaves its caller's context. **Kind:** lost data.

**How it showed.** A wrapper between the compaction and the session called it through `asyncio.create_task`, as `shield` and `wait_for` do. The compaction deleted the database, with a turn that another worker had just added.

**Cause.** [The refusal](subclass_compaction.md) looked for the SDK on its own task's stack alone.

**Fix.** Importing `roost.agents` wraps the SDK's function that refills, so that each refill is noted while it lasts: in its context, which tasks inherit, and in a table for all threads.
A session refuses every change in that context. Elsewhere it refuses to clear or pop while a wrapper that has its id is being refilled.

**Test.** `test_a_wrapper_that_works_in_tasks_of_its_own_cannot_clear_and_refill_either` and `test_nor_can_a_wrapper_that_has_another_id_or_another_event_loop`. Each fails without its fix.

**Cost.** One private method of the SDK is wrapped, for every kind of session. A task that a wrapper starts during a refill cannot change any `RoostSession` until that ends.

**Attacked.** The first fix searched the event loop's tasks for a wrapper of the same id. One with another id, or with another loop, still had the session deleted. Both were run.

**What is left.** A wrapper that has another `session_id` and also calls from outside its caller's context, as through a queue, cannot be told from the application.
The SDK then clears the session and refills it, and a turn that comes just before that is lost: `test_nor_can_a_wrapper_that_has_both` is expected to fail.
