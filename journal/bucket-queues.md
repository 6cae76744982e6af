# One queue for each of the bucket's resources

**Problem.** A request to the bucket passed up to three of fourteen limiters, each added for one failure, and none knew whose work it held back.
The log had whatever writes were left, so one tenant's creations halved everyone's pace. A semaphore of 128 held a node with idle threads to about 300 creations a second.
And the limits on the log's tail were too high for a narrow link, so three nodes killed at once on 5 MB/s broke P5.

[docs/scheduler.md](../docs/scheduler.md#the-bucket) has the design: two token buckets with AIMD, one congestion window, and a fair queue for each priority.

## Choices

| question | chosen | not chosen |
|---|---|---|
| What does a node do about 503s? | One rate for all its requests, by AIMD. The bucket's own second of burst fills the dips, so a fleet uses all of the limit. | A separate pace for claims, with a step for each refusal, as before. It had twelve constants, and did no better in a restart. |
| What shows that a link is full? | Requests that are late by their own size, as in TCP Vegas. | The delivery rate, as in BBR. It cannot tell a stream's own limit from a shared one, and what hurts the log is the speed of each transfer. |
| How do priorities share the window? | Each has a window's worth. | One sum. A transfer cannot be called back, so a seal would wait for a tenant's blobs, and everything for a prefix that hangs. |
| How is a seal on a narrow link made shorter? | The tail follows the window. | A seal that does not rewrite. Successors, the sweep and `verify` would all have to read segments, and the owner's link would stay as full. |

## Results

RESULTS

## What went wrong on the way

- **Start-time fair queueing stands still under a stream of new flows.** Each new database starts at the virtual time and so holds it there, and a database that has had one turn never gets a second. Virtual time now also runs with service.
- **Fair queues alone were not fair.** A tenant with large commits spent in three queues at once: uploads, checkpoints and deletes. Its neighbour's wakes got an eighth of the writes, and 233 were never answered. Its clients now pay for all three.
- **We then blamed the calm tenant's own checkpoints** for its slow wakes, and spared a tenant with no client waiting. The p99 did not move (1.5 s, then 1.8). It was the debt: eight checkpoints and their deletes took a second's tokens on credit. Clients now get one token in eight whatever is owed.
- **When the window closed on transfers that were already in flight,** small requests waited seconds for them to end. So each size has its own queue.
- **A tail of 4 MB for all commits** cured the narrow link and broke `storm`: bystanders waited for a pack in the failover, and their p99 was 2.7 s. Small commits may again fill four times as much.
- **A sealer with a few large reads saw no congestion** until they ended, so it did not say that it was busy, and two others joined in: 18 s. A download that crawls now halves the window.
- **We thought that plain AIMD would do for a restart.** The fleet used the whole limit, but one node's queue outlasted the others', and one database of 15,000 broke P5. The increase now grows with the wait, as the old pace's aim did.

## Mechanisms

COUNTS

**Gone:** the claims' own pace; the two-mutex lines; restoring the share after a failover; keeping to the share while several terms are sealed, or after a start; the log's second, short ceiling; `is_slow`, `is_swamped` and `has_long_line`;
the semaphores for claims, pack reads, seals, retried reads, hedges, overflow uploads, overflow reads and checkpoints, with their weights for a slow bucket; the pause between checkpoints; the log's three limits on copies in flight;
counting slow transfers in a row; a seal's haste; the limit on moves when slow; and a second way to confirm a lost write.

| kept | what needs it |
|---|---|
| A seal's read is not hedged once its reply has begun. | `a_seal_whose_reads_crowd_a_narrow_link_does_not_hedge_them` |
| A sealer says that it is busy. | `bulk-8-of-200-kb-at-5-mb-s-kill-fleet`, above |
| Every queue gets a turn a second. | `every_queue_moves_although_what_never_waits_uses_up_the_share` |
| The log slows for a failover's claims. | `restart`, by arithmetic: it has half a second to spare, and the log would take a third of the writes. |
| A seal's small writes go twice; copies wait longer while clients are queued; prefetch is slow after a failover. | **Not tried without.** They were measured [on 80 nodes and in restarts](failover.md), and a slice cannot show them. |
| Parts, pack objects and a merge's reads go a few at a time. | They bound memory, and not the link. |

## Left open

- A flood of *small* commits rides in the same segments as everyone's. The tail is shared by tenant, but a segment's bytes are not.
- The disk cache is not shared by tenant. One tenant's layers push out another's pages, whose misses are most of the calm tenant's p99.
- A failover's first reads, of records, are queued as any client's, because nothing shows yet that their owner is dead.
