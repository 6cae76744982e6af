# Iterators that wait, and runs that come due

## The problem

An agent service needed a second database to wake a session, to find a run whose worker had died, and to learn what had changed. The nodes now have routes for those. Each is a long poll, whose loop is easy to get wrong: a cursor that is saved too soon loses changes, and a `LIMIT` strands rows.

## Decisions

**A failure after a wait gets a new deadline.** A poll waits for up to 20 s, which may be all of a client's deadline, so a node's death at that moment would have raised with no retry. An iterator now asks once more, with no wait. Retrying for ever would hide a wrong URL.

**Each change has a cursor.** That of a page is good only once the whole page is handled. So a page's last change has it, and the others have the one before.

**A tail asks again at once only if a limit may have cut rows off.** It adds a limit of its own, and looks for the word in the caller's SQL. A wrong guess costs one read. To ask again after every row would have doubled the requests, and delayed a row that came meanwhile.
With a writer and a reader on two nodes of `roost dev --latency cloud`, on a busy machine, in three runs of 40 rows each:

| the writer | from its request's start to the row's arrival: p50 | longest |
|---|---|---|
| four rows a second | 94 to 98 ms | 196 to 235 |
| one row after another | 108 to 121 | 172 to 209 |

**A timer whose time as ours has passed is not yielded.** A caller that works slowly through a page would otherwise start work that another worker has.

## A dead worker's run

The first plan was a row of `roost_timers`, set by a run's first commit and deleted by its last. But a renewal commits nothing, so every long run would have come due while it lived. The node instead hands out any lease that has lapsed, and the savers write no timer. A turn has the same requests and waits as before.

Resuming with no input was a person's decision, and is now a program's. That needed two guards:

- **The hand-out may be stale.** Another worker may have resumed the run, and paused at a breakpoint, which no input would pass. So a recovery's first commit checks that the lease is still lapsed.
- **The run may have died between a checkpoint and its pause.** Nothing stored tells that from a run that was let through and then died, so a recovery passes no breakpoint. It cannot know of one that was given only to the dead run's call.

A Python thread whose id is hashed into its database's name now stores the id with each run's first commit, through the serializer, which may encrypt it.

## A trial under faults

[The example's](../examples/support-agent) three workers served 60 chats on `cloud` latency, each with a double click. A worker was killed eight times, and a node once. Every chat ended with one refund, one reminder, no timer and a free lease, and 21 had begun a reply again. That was one run.
