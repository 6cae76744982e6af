# Compacting a session without a gap

**Problem.** The Agents SDK's `OpenAIResponsesCompactionSession` replaces a history by its summary. Unless the store offers a better way, it calls
`clear_session` and then `add_items`. A worker that died between the two left 0 of 22 items, where the SDK's `SQLiteSession` kept all.

**How we test it.** A proxy reads the session through another client after each request that it forwards. Whatever it sees is what a death at
that point would have left, so one run covers every point. Before the fix it saw 22, 0 and 1 items.

**Two hooks, and not one.** We began with `_atomic_replace_items`, which the SDK's Redis session has. Reading on in the SDK (0.30) showed that it is not enough:

| | with `_atomic_replace_items` alone | with `_get_compaction_snapshot` too |
|---|---|---|
| `run_compaction`, called by the application | atomic | atomic |
| compaction begun by the runner | atomic, but not conditional on what it read | a compare-and-swap of the items that were summarised |
| the same, with an `EncryptedSession` in between | cleared and refilled | the same compare-and-swap |

So the session has both. The compare-and-swap could have been an interactive transaction, but that is three requests and does not survive a failover.
It is one batch instead, whose first statement breaks `NOT NULL` if the items differ, as the checkpointer's does for a missing base. It compares
their text, since SQLite gives the ids of popped rows to new ones.

Both hooks are private to the SDK, which finds them by name. We import nothing private, so a release that drops them costs atomicity and not the
import; the tests will say so.

**The rest of the family.** Each of the checkpointer's changes is one request: a save, a thread's pruning (after its reads), a copy and a deletion. A prune of several threads
is atomic for each, and can be repeated. The SDK rewinds a failed turn by popping items one by one, which leaves a prefix of the history in any store.

**Left open.** The SDK still clears and refills for a subclass that overrides how items are stored, and for a `run_compaction` that the application calls over an
`EncryptedSession`. It does the same to its own stores.
