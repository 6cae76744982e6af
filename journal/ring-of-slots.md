# Slots that are used again

## The problem

At peak the bucket took 3,256 writes a second, of which 2,338 were the log's, and half of those were deletes of old segments.
So each of 80 nodes sent 14.6 segments a second, and a commit's wait follows that pace. This is a draw of 400,000 `cloud` latencies
with one stall in 500, for carried segments and nothing else:

| segments a second | 8 | 10.4 | 13 | 15 | 18 | 21 | 25 | 30 | 50 |
|---|---|---|---|---|---|---|---|---|---|
| p50, ms | 172 | 155 | 143 | 137 | 129 | 124 | 118 | 113 | 101 |
| p99 | 356 | 315 | 283 | 265 | 245 | 230 | 214 | 199 | 166 |
| p99.9 | 437 | 377 | 338 | 317 | 290 | 270 | 250 | 234 | 190 |

Real runs come out about 20 ms higher. The fleet also had no room for a failover: it ran at 93% of the limit, so the successors' claims came out of the log.

## Options

| | |
|---|---|
| **A ring of keys, each swapped by If-Match** | Built. A segment costs one write, where it cost two. |
| Let a lifecycle rule expire segments | Seals share the prefix and must stay. Rules act after a day, and not every store has them. Not built. |
| Send the next segment sooner when the last is overdue | Drawn as above with six settings. At 11 a second, p99 300 ms against 304 for an even pace; at 22, 225 against 224. A node learns that a write is late too late to help. Not built. |
| A faster pace for busier nodes | On paper. At peak five nodes have 2.8 times the others' commits, and the best split gains under 1 ms at p99. It would pay on a large fleet of mostly idle nodes. Not built. |
| Many databases' checkpoints in one object | On paper. Of the 917 other writes a second, 700 are claims and releases. A release is a swap of the database's own record, which [already carries its checkpoint](record-as-head.md), so there is no second write to save. Never releasing would only move the swap to the term's sweep. |
| A few shared logs for all nodes | Sixteen logs could run at 100 a second. But a commit would then be durable under another node's prefix, which rule 2 forbids, and one death would stall a sixteenth of the fleet. |

## What the ring changed

The model came first (`testing/model`, `log`), with a ring of three and a window of two. It catches a cell that is reused before the watermark
is published, a write with no condition, a sealer that leaves old segments in place, and one that goes past the ring's end.

- **The watermark.** It used to wait for the oldest commit that was not durable. In a ring that is a deadlock: the commit needs a new slot,
  and the slot needs the watermark to move. So commits now enter packs when they are made, durable or not, and the watermark is the newest slot
  that has landed. An unacknowledged commit in a pack is no different from one in a segment. This is also less code.
- **Listing says nothing.** Keys no longer show how far a log has come. We thought of comparing ETags in two listings, but a
  stale listing would then shorten the wait for read leases, and safety would rest on it. A watcher reads labels instead: 64 bytes from each of about 47 cells,
  starting where the peer's last ping said it was. That is too dear to repeat five times a second, so it looks once, and again when silence would convict.
- **A write in doubt** leaves its cell's version unknown. The next round's write to that cell fails, reads it, and is carried by its successors.
- **A dead term leaves 512 objects to sweep**, where it left about 100. A live one keeps a round of old segments, about 40 MB at peak.
  A bucket with versioning would keep every round, as it kept every deleted segment.

## How much to spend

Deletes are free in money, though not in the limit. The whole limit as PUTs would be $0.41 a million commits, against a mark of $0.35.
The log therefore fills the budget to three quarters, and the rest is there for a failover's claims.

## What it gained

`peak` at a fifth (16 nodes, a fifth of the bucket's limit), 25 s after 65 of warm-up, on a quiet 32-core machine. The commits ran alternately, three times each, with fresh seeds.

| median (range) | deletes, `321850d` | ring, `132a45e` |
|---|---|---|
| commit p50, ms | 144 (143-144) | 130 (129-131) |
| commit p99 | 276 (274-277) | **239** (238-242) |
| commit p99.9 | 430 (425-460) | 411 (388-417) |
| bucket writes a second, times five | 3,220 | 2,370 |
| dollars for a million commits | 0.246 | 0.295 |
| CPU a request, µs | 399 (397-402) | 408 (376-430) |

Our first comparison, side by side on a machine with a load of 70 to 170, showed no gain at all (340 against 341 ms).

**The goal of 250 ms on half the writes is out of this design's reach.** Held to 1,750 a second (336 at a fifth; `e400167`, one run on a busy machine), p50 was 167 ms and p99 340, for $0.21.
By the first table 250 ms takes 17 or 18 segments a second for each node, which is 1,400 in all. The claims and releases of 350 wakes are 700 more, before any checkpoint.
Fewer nodes would do it: 40 would have twice the pace for the same writes.

## What went wrong

- A spell of lost replies came back one round later, as writes that failed one after another, and healthy nodes were sealed. A segment that finds an earlier round's is now sent again at once.
- Damage to a segment that was already packed was taken for a seal, and stopped all of a node's databases. We had thought of that, and accepted it; the reviewer did not.
- The limit of 4 MiB on copies in flight came to bind in `dense` once records were compressed less. With 8 MiB on a quick bucket its p99 fell from 251 ms (250-253) to 221 (219-223),
  for 601 MB/s where it had been 462 (`5b9bbec` and `47ba6b0`, alternately, three runs each).
