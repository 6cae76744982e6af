# How commits get into the bucket

## The problem

A write to the bucket takes 100 ms at the median, about 490 ms at p99, and one in 500 hangs for 2 to 8 s.
The fleet may make 3,500 a second. Sixty thousand databases make 40,000 commits a second, fewer than one
each, so batching within a database saves little ([baseline.md](baseline.md)). That leaves one log for each
node, with about 13 writes a second to spend on it, and the question of how to spend them.

## What was tried

All are switches in commit `ab69b1c` (`TRIAL=one_in_flight=1` and so on); the next commit removes them. The load is
`peak --scale 0.1`: 8 nodes and 4,000 commits/s, so each node has its load at peak. Each figure is one run of
50 or 60 s on an 8-core virtual machine. None had a violation. A bare PUT's p99 in these runs was 370 to 600 ms.

With the bucket's limit at 350 writes/s, which gives each node its budget at peak:

| | p50, ms | p99 | p99.9 | all bucket traffic, MB/s |
|---|---|---|---|---|
| one segment in flight | 211 | 11,620 | 18,100 | 31.8 |
| pipelined, acknowledged in order | 168 | 4,570 | 7,554 | 21.5 |
| no carrying, but resent after 350 ms; order kept for each database only | 145 | 507 | 612 | 21.1 |
| carried in up to 2 segments | 144 | 307 | 474 | 26.5 |
| **carried in up to 8** | **146** | **316** | **450** | **28.4** |
| carried, whole pages in place of changed ranges | 166 | 355 | 447 | 61.4 |

With the whole 3,500 for 8 nodes, so at the fastest pace of 50 segments a second:

| | p50, ms | p99 | p99.9 | MB/s | bucket's CPU, cores |
|---|---|---|---|---|---|
| one segment in flight | 199 | 6,590 | 11,220 | 35.8 | 0.13 |
| pipelined, acknowledged in order | 228 | 6,712 | 9,825 | 19.4 | 0.18 |
| resent after 350 ms | 121 | 469 | 584 | 20.8 | 0.12 |
| carried in up to 2 | 108 | 263 | 462 | 25.2 | 0.19 |
| carried in up to 4 | 107 | 182 | 285 | 37.6 | 0.18 |
| **carried in up to 8** | **108** | **178** | **300** | **43.0** | 0.21 |
| carried, whole pages | 110 | 181 | 288 | 111.5 | 0.32 |

- **One in flight** turns every hung write into a hung node. Its peers sealed it four and five times, which is
  where its extra bytes come from.
- **In order** is worse the faster it goes, because more writes mean more that hang.
- **A resend timer** removes the hangs but not the tail: its p99 is about a bare PUT's.
- **Carrying** is the only one whose p99 is below a bare PUT's. It costs 7 MB/s more for 4,000 commits/s at
  peak's pace, a third of all traffic. Its CPU is a copy into each segment, since a record is compressed once. We could not
  measure that: node CPU in these runs ranged from 211 to 366 µs a request, and differed more between the two machines than
  between any two designs. On one machine, carrying in 2 and in 8 cost 310 and 319 µs.
- **Whole pages** double or triple the traffic and add about 50 µs a request. They also fill the allowance for what is not
  checkpointed sooner, and the extra checkpoints slow the log. See also [changed-ranges.md](changed-ranges.md).

Two copies are enough at 13 segments a second and four at 50. The limit of 8 costs little more, because a
record that has landed is carried no further.

## What went wrong: a narrow bucket

The model behind the design gives bytes no cost, and so did we. Under `storm` (200 MB/s for everything) the first
version collapsed after the failover: 103,045 requests unanswered, and 10 healthy nodes sealed. A slower bucket
means more records in flight, each carried or resent, which makes the bucket slower. Segments grew so large that none
landed within a read lease's life, while a watcher's smaller ones did. Then each sealer in turn downloaded the same tail.

Four changes were made together (`b216679`), so we do not know each one's share. After them `storm` had no
unanswered request and no healthy takeover, and a longest wait of 10 to 11 s.

- Copies may have only 4 MB in flight. A slower bucket now gets fewer copies a second, as with a TCP window.
- At most 12 segments are sent in the time of a slow request, so the pace falls as latency rises.
- A stale read lease is renewed by an *empty* segment, which stays quick on a bucket that shares its bandwidth by request.
- Sealers step in after 2, 6, 12... s and not every 2 s.

That left the bystanders' p99 at its mark of 1,200 ms: during the failover their segments share the bandwidth evenly with every claim in flight.
Full `storm`, on 8-core virtual machines, one figure for each run:

| requests for claims and misses that a node may have in flight | bystanders' p99, ms | longest wait, s | `zone`'s longest wait, s |
|---|---|---|---|
| 192 | 1,213; 1,248; one under 1,200 | 11.0; 10.8; 10.0 | 11.7 |
| 96 | 1,201 | 10.6 | not run |
| 64 | 1,112; 1,074; 1,074 | 11.1; 12.5; 10.9 | 22.6, which breaks P5 |
| 112, each counting once for every 32 KB (`5ceb3da`) | 1,301; 1,203; 1,184 | 44; 42; 43, and some unanswered | 16.3 |
| **128, or 64 while the bucket is slow** | 1,165; 1,049; 1,006 | 12.3; 11.4; 11.6 | 9.7 |

`zone` nearly fills 8 cores, so its figures are noisy. Weighing by size looked like the principled choice and was the worst. The long waits began
*before* the kill, probably because a node with 2,000 large databases could then have only about 30 misses in flight, and had 100 a second.

Later builds gave 1,032, 1,176 and 1,335 ms, so the mark was met by luck. We had been limiting the claims, but before the kill the fleet already moved much of the 200 MB/s, copies included.
With 512 KB of copies in flight once segments were 60 ms apart, the bystanders had 1,090 and 1,184 ms. With **1 MB whenever the bucket is slow** they had 770 and 776 ms, and 1,357 on a machine that was short of CPU.
Later runs are in [lab-faults.md](lab-faults.md).

## What is left

The wait is half a gap between segments plus the fastest write, so at peak it is set by the budget. Half of the
log's share goes on deleting segments. Reusing slots with a conditional overwrite would double the pace. From the two
tables that should put p99 between 316 and 178 ms, but it changes the seal, and it raises the bill, since deletes are free and writes are not.
It was built later: see [ring-of-slots.md](ring-of-slots.md).
