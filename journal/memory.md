# One ledger of memory

[scheduler.md](../docs/scheduler.md#memory) says what it does. This is why.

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

MEASURED

## Mechanisms

| | |
|---|---|
| **removed** | the API's four limits on bodies and two on replies; admission's two, in each of two places, and `Shares`; the node's two limits on commits and records, `Table::backlogged` and a database's halves of them; `MAX_SEATS`; the engine's memory for a database and a node, its held streams for a node, and its pool's slots for each of the two |
| **kept** | one request's memory, a transaction's pages, a reply's size, a database's snapshots and held streams: they are part of what SQL is promised, on any node (the engine's `limits.rs`). 256 MiB of commits or records for a database, which bounds a successor's work and keeps a layer's counts in 32 bits. The transfers' turns, which share the disk and threads. The bound on HTTP/2 streams, now by memory |
| **added** | the ledger and its threshold; push-out; the purge. `tuning/memory.rs` has 19 numbers, of which five are estimates of sizes |

## Left

- Idempotency records are all read when their database wakes. Large replies should stay in their layers until a repeat asks for one.
- A merge that is too large for the ledger runs alone, on the margin.
- A dead node's commits are read, compressed, before their replay is charged.
- What has been refused or cut short is not always the fault of the tenant with most: when thousands of small holders fill a node, a middling one is the largest.
