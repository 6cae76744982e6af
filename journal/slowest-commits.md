# The slowest commits

## The problem

At peak the p99.9 was 424 ms, where [carried segments](ring-of-slots.md) alone would give 270. We had guessed at page misses and at the largest commits.
The lab's report now says which kinds of commit make up the tail. A fifth of `peak` (16 nodes, a fifth of the bucket's limits, 90 + 80 s, `a00e2aa`, one run):

| | % of commits | % of those past the p99 | past the p99.9 | p50, ms | p99 | p99.9 |
|---|---|---|---|---|---|---|
| an agent's append, update, transfer or trim | 82 | 50 | 0 | 132 | 238 | 281 |
| the same in the database with 800 a second | 10 | 14 | 0 | 139 | 256 | 304 |
| an interactive transaction | 7 | 23 | 4 | 144 | 300 | 408 |
| a checkpoint of up to 2 MB | 0.5 | 0.5 | 0.3 | 135 | 247 | 374 |
| **the first commit of a new database** | 0.12 | 13 | **95** | 487 | 886 | 1,114 |

Both guesses were wrong. Step by step:

- **An ordinary commit** waits half a gap of 46 ms for its segment, and then for the fastest of the writes that carry it. A draw of those two gives 230 ms at p99. Forwarding, SQL and the threads' rests add 8.
- **An interactive one** reads first, and that reply waits at the gate if its database has a commit on the way. So it sometimes waits for two segments in a row.
- **A creation** was four round trips: the record, the creation marker, the claim, the segment. There are just over one in a thousand, so they *are* the p99.9.

## Options for a creation

| | |
|---|---|
| **Read the mark beside the record, if the request changes the schema** | Built. Three round trips, as for a wake. A client that begins every wake with `CREATE TABLE IF NOT EXISTS` costs one read more, and does not wait for it. |
| Read both in every wake | Doubles the reads of a failover, which are at the bucket's limit when many nodes die. |
| Read both while many recent wakes were creations | A failover's wakes all begin before the first has shown that it is no creation. |
| Create the record without reading | Two round trips. But a record that had been removed would be replaced by an empty one before the mark showed it. |

The same fifth of `peak`, for 45 + 25 s on a quiet machine of 32 cores. The two commits ran alternately, three times each with fresh seeds, and without a violation. Medians, with ranges:

| | four round trips (`810b560`) | three (`d3e6090`) |
|---|---|---|
| creation p50, ms | 495 (471-501) | **401** (400-401) |
| commit p50 | 136.8 (136.7-137.5) | 137.3 (137.0-137.5) |
| commit p99 | 254 (254-258) | 256 (254-262) |
| commit p99.9 | 418 (393-420) | **371** (357-374) |
| dollars per million commits | 0.271 (0.268-0.271) | 0.268 (0.267-0.269) |

## The log's pace, again

Sending sooner when a write is overdue had [gained nothing](ring-of-slots.md#options) with simple rules. We also drew a rule that sends when one more
write would most lower the chance of missing a target, knowing the true distribution. At 21 segments a second it gave a p99 of 233 ms, and so did an even pace; at 10, 323 and 323;
on the `harsh` bucket at 12, 561 against 567. So an ordinary commit's p99 is set by the writes that a node may make, and by little else.

## The longest wait of a failover

In the full `peak-kill` (`1e251f9`, one run) the longest wait was 3.75 s, against a goal of 3. From the sealer's log and the bucket's counts for each second:

| after the kill | |
|---|---|
| 0 to 1.3 s | the seal: 0.3 s to swap the record, 0.75 to take the slots, 0.1 for the last read lease, 0.2 to swap it again |
| 1 to 2 s | successors read 2,200 records, 1,600 layers' heads and 560 MB, and replay |
| 2 to 3 s | 2,200 claims |
| 3 to 4 s | 900 reads of layers, and the backlog's commits |

The four longest waits were all updates of an old row in a large database, so we take their last second to be page misses, one after another. A shorter seal had the most to give, and
[has been built](quick-seals.md). The same goes for p99.9 at full size: it fell from 424 ms to 364, and creations are still 83% of what lies past it.
