# refill_from_another_task: a wrapper that works in tasks of its own let the SDK clear a session and refill it

**Status:** guarded; the last section says how. **Kind:** lost data. **Found by** [an attack on keys, tokens and clients](../attack-on-keys-tokens-and-clients.md).

**How it showed.** A wrapper between the compaction and the session called it through `asyncio.create_task`, another thread or a queue. The compaction deleted the database, with a turn that another worker had just added.
So did a subclass whose `clear_session` left its caller's context. Where the clear was refused, the SDK's attempt to undo it could put back a conversation that another worker had cleared.

**Cause.** [The refusal](subclass_compaction.md) had to recognise the SDK's call, and one that has crossed a queue looks like the application's.

**Fix.** Importing `roost.agents` wraps the SDK's function that refills, so that each refill in the process is noted while it lasts (`_refills.py`). A clear or a pop no longer has to be recognised: it must be shown *not* to be a refill's.

- If a read through the wrapper arrives at a `RoostSession`, the refill is refused before it begins.
- A call is refused at once if a refill is known to reach its session, by its context or by its id.
- If nothing is known of where a refill leads, the call waits for that to succeed. A refill that is waiting for this very call cannot, and the call is refused after 2 s.
- Additions to that database are then treated alike, until the refill ends.
- However it ends, a refill stays noted until its wrapper has answered one more read, which makes a wrapper that only queues its changes pass them on.

The import also checks each private function that the session relies on, and the names in it, and raises `ImportError` if one has gone. Before, a missing one turned its check off in silence. The extra now allows only the SDK's 0.30, which is its newest.

**Test.** In `test_refills.py`: `test_a_wrapper_that_works_in_tasks_of_its_own_cannot_clear_and_refill_either` and those that follow it, down to `test_an_sdk_whose_compaction_has_changed_is_refused_at_import`.
Each fails without its fix, but for `test_a_clear_waits_for_the_refill_of_another_store_and_both_succeed`, which guards bystanders, and the cases with a cache.

**Cost.** One private method of the SDK is wrapped. The refill of a session whose class is neither the SDK's nor ours costs two reads of one item, and a cancellation waits for the second. Meanwhile a clear or a pop of any `RoostSession` in the process waits,
and is refused if that refill fails or takes over 2 s. A subclass that passes none of a summary on is refused, and so is the application's own clear or pop
of a session while a subclass or a wrapper is replacing it. A store that only reads from a `RoostSession`, and keeps its own items elsewhere, cannot be refilled either.

**What failed.** The first fix searched the event loop's tasks for a wrapper of the same id, and the second went by the context or the id. A wrapper that changed both got past them.
Making every clear a compare-and-swap would not do: a death before the refill would still lose all, and an application's own clear must not depend on what it last read.

**What that left.** A store of the application's that answers reads by itself, and copies its changes to a `RoostSession` after the refill has ended, can still erase a turn. So can a compaction in another process.
`test_nor_can_a_wrapper_that_writes_behind` was expected to fail with a cache.

**Why we thought that no fix was possible.** While such a store is refilled, no call reaches a `RoostSession`, just as with a store that has nothing to do with Roost. Later the session gets the same calls as from an application that clears on purpose.
To refuse either would take away what must work.

A second reader found that sound for another process, and for a store that gives no sign of its session. It does not cover every cache: the one in the expected failure bears the id of a `RoostSession` that is alive,
and holds a reference to it. A refill could be refused on either sign. That would be a guess, which would also refuse some stores that only share an id, and it has not been tried.

**Attacked.** Four faults were found by running them, and mended. Each has a test that failed.

- A wrapper whose reads reached one session, and which cleared a mirror from another context, left the mirror empty: a read was taken to show *all* that a refill reaches.
- One that read from the session but wrote later erased a turn. Both are now refused before the refill begins.
- A refill that was cancelled ended before its wrapper's queue was empty, and the clear then passed.
- A cancellation during the last read left the SDK remembering the old history, so a session that had nothing to do with Roost was never compacted again.

The cap on the SDK's version excludes no version that exists, and no document promised a later one. A wrapper that passes `_atomic_replace_items` on, and the wait's freedom from deadlock, were only read.

**Second fix.** The argument above assumed that an application's clear must not depend on what it last read. Without that, the clear need not be recognised:
[a session object removes no item that it has not seen](../unseen-items.md). The cache's clear now raises `Conflict`, and `test_session_removal.py` has the other forms.
The import accepts only a tested release of the SDK, in place of the check of its functions and that check's test.
A store that makes a new object for each call, or that dies between its clear and its addition, has still cleared the session as any application may.
The session gets the very call that an application's own clear makes, and must obey it. `test_a_service_that_dies_between_a_refills_two_calls_leaves_the_history` is expected to fail.

**Why the rest has no fix.** Take two programs that each call `clear_session` and then die. The first meant to erase the conversation, and the second would have added a summary next.
The session has had the same calls from both, so it must leave the same state. An acknowledged clear must leave it empty, and the compaction must leave it whole.
Only the caller can tell them apart, and a compaction in another process does not.

**Third fix.** A refill is now refused if its store has a `RoostSession` as an attribute, or the id of one that is alive. That covers a cache in the same process that keeps one session object, as the README told it to.
`test_a_cache_that_dies_after_passing_one_call_on_leaves_the_history` failed before, for both signs. The cost is that such a cache can no longer be compacted: flush it, and compact the session.
An unrelated store of the application's own class is refused too if it shares an id with a live session. Each such refusal runs the garbage collector once.

**Two attempts at the rest,** both built and run against the session's tests:

| attempt | result |
|---|---|
| Destroy nothing until a replacement is durable: a clear renames the table, and the next addition drops it | The expected failure still fails. A reader cannot know whether to show the kept items, which is the argument above again. And 13 tests fail: among other things an erased conversation stays in the bucket, and a token that may not delete can empty a session. |
| An object that has never been used clears only an empty session | The expected failure still fails, and so do 3 tests. It refuses `RoostSession(id, client).clear_session()`, the documented way to erase a conversation. A service would have to read first, and would then erase the same turns. |

## A clear can be undone

The proof under "Why the rest has no fix" stands: a deliberate clear and the first half of a compaction are the same call. But a clear used to delete the database with its history, so that nothing could bring the turns back.
It is now one `DELETE` in one request, with the check for unseen items in its transaction, and a restore undoes it. `erase()` deletes the database. The guards above stay, since a refusal is better than a recovery.

`test_a_service_that_dies_between_a_refills_two_calls_leaves_a_history_to_restore` replaces the expected failure. **Cost.** A cleared conversation stays in the history until that expires, and a token that may only send SQL can clear.
