# One queue for each of the bucket's resources

**Problem.** A request to the bucket passed up to three of fourteen limiters, each added for one failure, and none knew whose work it held back.
The log had whatever writes were left, so one tenant's creations halved everyone's pace. A semaphore of 128 held a node with idle threads to about 300 creations a second.
And the limits on the log's tail were too high for a narrow link, so three nodes killed at once on 5 MB/s broke P5.

[docs/internals/scheduler.md](../docs/internals/scheduler.md#the-bucket) has the design: two token buckets with AIMD, one congestion window, and a fair queue for each priority.

## Choices

| question | chosen | not chosen |
|---|---|---|
| What does a node do about 503s? | One rate for all its requests, by AIMD. The bucket's own second of burst fills the dips, so a fleet uses all of the limit. | A separate pace for claims, with a step for each refusal, as before. It had twelve constants, and could not be shared with other priorities. |
| What shows that a link is full? | Requests that are late by their own size, as in TCP Vegas. | The delivery rate, as in BBR. It cannot tell a stream's own limit from a shared one, and what hurts the log is the speed of each transfer. |
| How do priorities share the window? | Each has a window's worth. | One sum. A transfer cannot be called back, so a seal would wait for a tenant's blobs, and everything for a prefix that hangs. |
| How is a seal on a narrow link made shorter? | The tail follows the window. | A seal that does not rewrite. Successors, the sweep and `verify` would all have to read segments, and the owner's link would stay as full. |

## Results

Real processes, each run on a virtual machine of 8 cores. Each figure is one run. The workloads are slices: fewer nodes, as much less of the bucket's limits, and shorter.
"After" also has the work on CPU, memory and placement that landed meanwhile, and is the last build that ran that workload, which was not always the last of all.

| | before | after |
|---|---|---|
| `neighbours` with only its creations: the calm tenant's commit p50 / p99, ms | 140 / 394 | 116 / 298 |
| with only its blobs: commit p99, wake p99, refusals | 3,571, 3,685, 1,531 | 342, 758, none |
| with both, and a disk cache of 2 GB | | 341 and 347, 1,102 and 949, none |
| one node asked for 600 creations a second | 253 | 600 |
| `restart`, 6 nodes: longest wait, s | 9.0, 9.0, 9.1, 10.2 | 8.6, 9.3, 9.8, 9.9, 11.1, **11.5 with 3 violations** |
| `zone`, 2 of 6: longest wait, s | 2.3, 2.5 | 2.1 |
| `storm`, 6 nodes: longest wait, s; **bystanders' p99**, ms | 8.0, 8.8; 648, 662 | 7.8; **773** |
| `peak-kill`, 10 nodes: **longest wait**, s; bystanders' p99, ms | 2.0; 247 | **2.3**; 237 |
| `brownout`, 16 nodes: longest wait, s; **requests throttled** | 17.5; 7% | 17.5; **11%** |
| `steady`, 2 nodes: commit p99, wake p99, ms | 320, 779 | 298, 776 |
| `wake`: wake p50 / p99, ms | 373 / 687 | 372 / 719 |
| `deploy`, three drains and a join: longest wait, s | 1.5 | 1.6 |

The blobs' run from before also filled its machine's disk, so its figures may be too high. The flood pays for the gain: it makes 95 creations a second, where it made 144.

`bulk-8-of-200-kb-at-5-mb-s-kill-fleet` took 17 to 41 s by P5's clock. On a busy machine, eight runs since crawling downloads close the window took 8.5 to 12.5 s.

## What went wrong on the way

- **Start-time fair queueing stands still under a stream of new flows.** Each new database starts at the virtual time and so holds it there, and a database that has had one turn never gets a second. Virtual time now also runs with service.
- **Fair queues alone were not fair.** A tenant with large commits spent in three queues at once: uploads, checkpoints and deletes. Its neighbour's wakes got an eighth of the writes, and 233 were never answered. Its clients now pay for all three.
- **We then blamed the calm tenant's own checkpoints** for its slow wakes, and spared a tenant with no client waiting. The p99 did not move (1.5 s, then 1.8). It was the debt: eight checkpoints and their deletes took a second's tokens on credit. Clients now get one token in eight whatever is owed.
- **When the window closed on transfers that were already in flight,** small requests waited seconds for them to end. So each size has its own queue.
- **A tail of 4 MB for all commits** cured the narrow link and broke `storm`: bystanders waited for a pack in the failover, and their p99 was 2.7 s. Small commits may again fill four times as much.
- **A sealer with a few large reads saw no congestion** until they ended, so it did not say that it was busy, and two others joined in: 18 s. A download that crawls now halves the window.
- **We thought that plain AIMD would do for a restart.** The fleet used the whole limit, but one node's queue outlasted the others', and one database of 15,000 broke P5. The increase now grows with the wait, as the old pace's aim did.
  Then 16 broke it in one run of three, and two more of the old rules came back: a process starts cautiously, and the log speeds up only gradually after its own claims are done.
  That broke P5 in four runs of four. By then the log gave way only after a 503, which a cautious start puts off, and it took 600 writes meanwhile. It now gives way from the start. The margin is still under a second.

## Where the limit on writes binds

Two regressions showed later. Runs are on virtual machines of 8 cores. "Old" is the fourteen limiters, and "first" is the design above.

**The log did not give way to a surge of wakes.** `peak` at an eighth, with an eighth of the bucket's limits, has the full fleet's share of 44 writes a second. Its warm-up asks for 320 wakes a second of 437 writes.
The log kept 160 to 250, because it followed an average over 30 s and had two fifths in any case. Wakes waited 11 s, and their queue outlasted the warm-up. We had suspected markers and checkpoints, which played no part.
Now the log falls to its reserve as soon as a client waits, and counts as one tenant among those that wait, down to a fifth. So one tenant's flood still leaves it two fifths.

**Saved tokens had the seals refused.** In `restart` each new process saved a second of reads and spent it on records just as the seals read their logs. In three runs of four, 550 to 870 requests were refused in that second, and claims began late.
A cautious node now saves a quarter of a second, and no such run had a refusal in that second.

| | old | first | now |
|---|---|---|---|
| that `peak`, 35 + 25 s: wake p99, ms | 716 | 3,936, 3,674 | 753 |
| commit p99, ms; requests throttled | 267; none | 268, 273; 0.9%, 0.5% | 259; none |
| **worst second's wake p99 in its warm-up**, s | 1.1 | 11.1, 11.5 | **2.1** |
| `restart`, 6 nodes: longest wait, s | 8.8, 9.1, 9.3 | 9.7, 9.8, 10.3, 11.3 | 8.3, 8.5, 8.6, 8.7, 9.0, 9.0, 9.2, 9.2, 9.5 |
| longest wait of the commits due 17 to 18 s after the kill, s (3 would break P5) | 2.1 to 2.5 | 2.4 to 2.8 | 1.9 to 2.7 |
| `neighbours` with only its creations: calm commit p99, wake p99, ms | | 305, 839; 315, 801 | 325, 876 |
| `storm`, 6 nodes: longest wait, s; bystanders' p99, ms | | 7.4; 826 | 7.8; 766 |
| `brownout`, 16 nodes: longest wait, s; requests throttled | | 17.8; 9% | 17.6; 9% |

None of these runs broke a promise. Tried and dropped:

- **A reserve of a quarter for everyone** cured `peak` (720 ms), but a flood then slowed the calm tenant's commits: p50 131 ms against 119, and p99 413.
- **Twice the increase.** Fifteen restarts took 8.3 to 9.9 s and one 12.7, with no more margin and half as many refusals again.
- **Seals that pay for their tokens** gained nothing (8.8 and 9.6 s).
- **A slower log in a failover**, at 0.4 s, gained about 0.3 s of margin (two runs), but every commit meanwhile pays for it.

## Mechanisms

Fourteen limiters became three, and five signals of distress three (throttled, congested, a busy sealer). The files that hold all this had 100 constants and have 87, of which 47 are the scheduler's and in one file.
**They are not shorter:** 2,350 lines without tests, where there were 2,090. Fairness, priorities and dropping cost more lines than the old limiters had.

**Gone:** the claims' own pace; the two-mutex lines; restoring the share after a failover; keeping to the share while several terms are sealed; the log's second, short ceiling; `is_slow`, `is_swamped` and `has_long_line`;
the semaphores for claims, pack reads, seals, retried reads, hedges, overflow uploads, overflow reads and checkpoints, with their weights for a slow bucket; the pause between checkpoints; the log's three limits on copies in flight;
counting slow transfers in a row; a seal's haste; the limit on moves when slow; and a second way to confirm a lost write.

| kept | what needs it |
|---|---|
| A seal's read is not hedged once its reply has begun. | `a_seal_whose_reads_crowd_a_narrow_link_does_not_hedge_them` |
| A sealer says that it is busy. | `bulk-8-of-200-kb-at-5-mb-s-kill-fleet`, above |
| Every queue gets a turn a second. | `every_queue_moves_although_what_never_waits_uses_up_the_share` |
| The log slows for a failover's claims; a longer queue hurries; a process starts cautiously. | `restart`, above. The last came back together with another change, so it is not shown to be needed alone. |
| A seal's small writes go twice; copies wait longer while clients are queued; prefetch is slow after a failover. | **Not tried without.** They were measured [on 80 nodes and in restarts](failover.md), and a slice cannot show them. |
| Parts, pack objects and a merge's reads go a few at a time. | They bound memory, and not the link. |

## Left open

- **`restart`'s margin is under a second,** as it was with the old limiters. It has not been run at full size.
- A surge of wakes that are all one tenant's counts as a flood, and the log keeps two fifths. A flood with no named tenant counts as a crowd, and it keeps one.
- A flood of *small* commits rides in the same segments as everyone's. The tail is shared by tenant, but a segment's bytes are not.
- The disk cache is not shared by tenant. One tenant's layers push out another's pages, whose misses are most of the calm tenant's p99.
- A failover's first reads, of records, are queued as any client's, because nothing shows yet that their owner is dead.
