# One ledger of memory

[scheduler.md](../docs/internals/scheduler.md#memory) says what it does. This is why.

## The problem

Each part of a node had byte limits of its own, by database, and they added up to nothing that an operator could set. Changed pages and the names of columns were counted nowhere, so 90 open
transactions took a node past 4 GiB. One flag refused every request, reads too, once any databases had filled the room for commits or idempotency records. And the whole reply to every write was kept for ten minutes.

## The choices

**A dynamic threshold, not a search for the largest holder.** Max-min shares need the set of holders in order, and without keys every database is a tenant. Choudhury and Hahne's rule needs three counters,
and refuses the largest first all the same. Its weakness is that it never takes back: tenants that come one after another each keep most of what is left. So there is push-out too.

**Reserves, not separate pools.** With a fixed pool for writes, the calm tenant of `neighbours` (by estimate 400 MB a node) would have been that pool's largest holder.

**A request with no key keeps its key and loses its reply.** The node that took it retries for 20 s, so the reply goes after 30 s of the database's age, which stands still in a failover. Dropping the key too would
let a node that was frozen with its clock apply the write twice. Now its client gets 504. A `COMMIT` with no key is known by its baton, which the client can send again, so that keeps its ten minutes.

**The allocator is told when to purge.** It looked only when it was next busy, so a quiet node kept what it had freed. The caches likewise kept the pages of layers that nobody could ask for.

## What failed

| | found by | now |
|---|---|---|
| With a threshold of 4 and a database's weight of 8, the calm tenant of `neighbours` was refused 21 times in one run of two. Probably a few large writes took what was free below a quarter of its holding. | the lab | 8 and 24 |
| With 24, a tenant of 13 MB in one database was refused before larger ones with hundreds. | [the audit of shares](shares-audit.md) | small tenants are spared the weight |
| A commit was checked for its pages and reply, and then charged for their copies as well, which left nothing free. | `greed.py` | it is charged first, and must leave room for them |
| A successor took in a dead node's backlog without asking. | `greed.py --kill` | replays wait, and the claim asks again after one |
| Stalled bodies and unread replies were never taken back. Streams and unfinished heads were not charged: 908 and 584 MiB on nodes of 512. | the audit of shares | 324 and 200 MiB |
| A database that was due a checkpoint and also wanted asleep got both jobs. The second swap lost, and the node gave up its term. No scenario provokes this yet. | `residents.toml` in too little memory | one job a round, and none after a sleep |
| A node that woke and slept 900 databases a second had 440 MB charged, and 1,006 resident and rising. We guess at the allocator's fragments, and have not proved it. | the same | the ledger shrinks near the limit |

## The margin

`tests/audit/greed.py`, on nodes of 1,024 MiB with 16 greedy tenants, 12 s a scene, on a busy machine. Such a node has 576 MiB in its ledger, 128 of caches and 320 of margin.

| scene | peak, MiB | most charged | most resident beyond charges and caches |
|---|---|---|---|
| names of columns | 798 | 351 | 426 |
| everything at once | 783 | 460 | 429 |
| unread replies | 723 | 361 | 396 |
| many databases | 660 | 393 | 318 |
| blobs; transactions; keyed replies | 535; 545; 468 | 352; 422; 376 | 150; 289; 237 |
| cursors on WebSockets | 290 | 359 | 32 |

The last column includes what has been freed and not yet purged, which is allowed up to three quarters of the limit. So the process holds up to about twice what is charged. A margin of a quarter
is enough only because the ledger is never full: the reserves of other uses, and the threshold, leave a fifth of it or more. The worst peak of any run was 858 MiB, before there was a purge.
Ninety seconds after the scenes of blobs and of many databases, the node held 65 and 82 MiB.

On 8 cores of its own, `neighbours` peaked at 2,334 to 2,352 of 3,072 MiB in five runs. A quarter of `dense` took 1,998 MB, against 1,951 before.

**Too many databases is only half solved.** With 15,000 databases in 1 GiB, of which 10,000 fit, a node carried all of 2,500 requests a second by waking 900 databases a second, in 974 MiB.
But `tests/ceilings/residents.toml` (60,000 databases, 10,000 requests a second) still collapses: in 4 GiB once it needs over 2,000 wakes a second, and once on a busy machine with no limit too.
The generator is then far behind as well, and we have not found which gives way first.

## Mechanisms

| | |
|---|---|
| **removed** | the API's four limits on bodies and two on replies; admission's two, in each of two places, and `Shares`; the node's two limits on commits and records, `Table::backlogged` and a database's halves of them; `MAX_SEATS`; the engine's memory for a database and a node, its held streams for a node, and its pool's slots for each of the two |
| **kept** | one request's memory, a transaction's pages, a reply's size, a database's snapshots and held streams: they are part of what SQL is promised, on any node (the engine's `limits.rs`). 256 MiB of commits or records for a database, which bounds a successor's work and keeps a layer's counts in 32 bits. The transfers' turns, which share the disk and threads. The bound on HTTP/2 streams, now by memory |
| **added** | the ledger and its threshold; push-out; the purge. `memory/src/tuning.rs` has 19 numbers, of which five are estimates of sizes |

## Left

- Idempotency records are all read when their database wakes. Large replies should stay in their layers until a repeat asks for one.
- With 32 tenants that hoard cursors, the calm one was refused once in 2,100 requests. A reply is held twice for a moment as a socket takes it in.
- A merge that is too large for the ledger runs alone, on the margin.
- A dead node's commits are read, compressed, before their replay is charged.
- What has been refused or cut short is not always the fault of the tenant with most: when thousands of small holders fill a node, a middling one is the largest.
