# refill_from_another_task: a wrapper that works in tasks of its own let the SDK clear a session and refill it

**Status:** fixed. **Kind:** lost data.

**How it showed.** A wrapper between the compaction and the session called it through `asyncio.create_task`, another thread or a queue. The compaction deleted the database, with a turn that another worker had just added.
So did a subclass whose `clear_session` left its caller's context. Where the clear was refused, the SDK's attempt to undo it could put back a conversation that another worker had cleared.

**Cause.** [The refusal](subclass_compaction.md) had to recognise the SDK's call, and one that has crossed a queue looks like the application's.

**Fix.** Importing `roost.agents` wraps the SDK's function that refills, so that each refill in the process is noted while it lasts (`_refills.py`). A clear or a pop no longer has to be recognised: it must be shown *not* to be a refill's.

- It is refused at once if a refill is known to reach its session: by its context, by its id, or because a read through the wrapper arrived there.
- If nothing is known of where a refill leads, the call waits for that to succeed. A refill that is waiting for this very call cannot, and the call is refused after 2 s.
- Additions to that database are then treated alike, until the refill ends.
- A refill stays noted until its wrapper has answered one more read, which makes a wrapper that only queues its changes pass them on.

The import also checks each private function that the session relies on, and the names in it, and raises `ImportError` if one has gone. Before, a missing one turned its check off in silence. The extra now allows only the SDK's 0.30, the one version there is.

**Test.** In `test_compaction.py`: `test_a_wrapper_that_works_in_tasks_of_its_own_cannot_clear_and_refill_either` and those that follow it, down to `test_an_sdk_whose_compaction_has_changed_is_refused_at_import`.
Each fails without its fix, but for `test_a_clear_waits_for_the_refill_of_another_store_and_both_succeed`, which guards bystanders.

**Cost.** One private method of the SDK is wrapped. The refill of a session whose class is neither the SDK's nor ours costs two reads of one item. Meanwhile a clear or a pop of any `RoostSession` in the process waits,
and is refused if that refill fails or takes over 2 s. A subclass that passes none of a summary on is refused, and so is the application's own clear or pop
of a session while a subclass or a wrapper is replacing it.

**What failed.** The first fix searched the event loop's tasks for a wrapper of the same id, and the second went by the context or the id. A wrapper that changed both got past them.
Making every clear a compare-and-swap would not do: a death before the refill would still lose all, and an application's own clear must not depend on what it last read.

**Limits.** What the SDK clears must be this session, through whatever wrappers. A store of the application's that answers reads without it, and copies its own changes to a `RoostSession` later or in another process,
sends the same calls as an application that clears on purpose.
