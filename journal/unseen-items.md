# A session removes nothing that it has not seen

**Problem.** A cache that writes behind, or a compaction in another process, reaches a session as a plain `clear_session`, and
[erased another worker's turn](bugs/refill_from_another_task.md). The guards on compaction also walked the stack for seven of the SDK's private functions, and read their locals.

**The rule.** A session object keeps the ids that it has read or added, and a clear or a pop expects that it removes no other. Items that were there before its first use,
or that its limit hides, count as seen. An object that has never been used clears unconditionally, as an operator's script should.

**Wrong guess.** We began with "a session that has been *read*". The cache in the failing test never reads, so an addition counts as a use too.
The price is a `Conflict` for a program that seeds a session through one object, talks through another, and clears through the first.

## A clear deletes the database

| option | |
|---|---|
| Check, then delete | A turn between the two requests is lost. |
| Delete only the rows | Atomic, but the conversation stays in the bucket and the database counts against its quota. |
| Check and fence, then delete; lift an old fence | The late deletion of a paused worker takes later turns. |
| Check and fence, then delete under a key that the fence names | Built in `45d44003`. It took four requests, one of them a fork that only probed the token, and [could still lose a turn](bugs/clear_finished_twice.md). |
| A conditional deletion, by `If-Match` | An older node would ignore the header, and delete. |
| **A conditional deletion, with the `txid` in its path** | Chosen. An older node has no such path, and an older owner cannot decode the call. A clear reads the `txid`, checks the items, and deletes. |

## Compaction without the stack

"Seen by the session" is too weak for a summary: the SDK reads the history again after the model has answered, and may summarise a response in place of the items.
So one wrapper around the SDK's compaction notes the reads that are made in it. All must find the same newest id, and the replacement is a compare-and-swap on that.

| to keep a summary of a response from replacing what that never saw | |
|---|---|
| Follow each read and addition of the runner, by its frames | What we had. |
| Always summarise the stored items | Simplest, but it overrides the caller's `compaction_mode`, and sends what the caller may have kept back. Not built. |
| **Compare the items with the digests that the runner keeps of the response** | Chosen. It passes the same tests, and `run_compaction` costs one more read. |

`_refills.py` stays. The rule keeps an unseen turn, but only a refusal keeps a death between a clear and its refill from losing the rest.
