# Cold pages

## The problem

On half of `steady` (two nodes, half of the bucket's limits), one node made 3,560 reads for clients in 70 s. Its 400 wakes explain about 900, so about
2,700 were misses, for 49,000 requests: one request in eighteen waited for the bucket. Prefetch took 600 reads more. The causes:

- A wake fetched nothing but indexes, and prefetch began only after a second miss. Every database has random updates, trims and point reads, so every database paid at least twice.
- Prefetch went one read at a time, and fell behind.
- A sleep threw away what the disk had, and what it had just written.
- The disk was a ring. Checkpoints wrote over long-lived databases, although most of the ring was layers that had been merged away.

Misses also used three quarters of the bucket's limit on reads, so any burst queued for seconds.

## What was built

**Loads.** A read that must be made anyway takes the pages around it along. What to read is decided when the read gets its token, not when it asks for one: in a restart thousands ask at once,
and a budget of bytes taken then would go to the first thirty. A layer's reference does not hold its size, so the range is a bound from the index's size, and the store cuts it short.

**The head is always read from the bucket,** even if the disk has the layer. Keeping heads would save one read for each layer of a second wake. But the read shows that the layer still exists, and its
checksums are what proves an old disk's pages, so the catalog needs no trust at all.

**Eviction.** Least recently used makes every database miss when the active data is larger than the disk. A layer is instead worth its recent reads for its size, and gives way only to one worth twice as much.

**Reads in the kernel's memory** stay on the request's thread. `RWF_NOWAIT` alone is not safe: on Linux 7.3 with ext4, a refused read of a page that had been dropped brought that page in, so the call submits I/O, and
can block behind a hung device. `cachestat` asks first, for 0.35 µs beside the read's 0.6. tmpfs refuses `RWF_NOWAIT`, and is read plainly. Mapping the file was rejected: a fault can block, an I/O error is a signal,
and mapped pages count as the process's. No real device was hung to test this; the lab's and the simulator's hung disks make the call fail.

## Measured

`quick` builds on four cores of a busy machine, with the data in `/dev/shm`, against `e40cab26`. **One run each**, on slices with the workloads' load and limits for each node. Times are in ms.

| | before | after |
|---|---|---|
| half of `steady`, 80 + 80 s: commit p50; p99 | 138; 1,241 | 134; 249 |
| the same: wake p50; reads a second; CPU for a request, µs | 440; 103; 658 | 396; 28; 533 |
| the same: misses on one node in 70 s | about 2,700 | 9 |
| the same with 350 MB of disk: commit p99; unanswered | 12,016; 28 | 1,194; 0 |
| the same with 128 MB and no scarcity of requests: commit p99; reads a second; MB a second | 389; 214; 68 | 395; 184; 38 |
| one node of `compact`, 70 + 60 s: commit p50; p99; read p99 | not run | 122; 196; 16 |
| a quarter of `storm`: longest wait; bystanders' p99 | 10,237; 1,121 | 9,519; 1,064 |
| half of `hot-kill`: the same | 11,717; 680 | 10,824; 526 |
| the same, with a busy database loaded beside its claim | | 8,705; 535 |
| half of `cold-start`: longest wait | not run | 22,011 and 23,621 |
| a cold scan of 50 MB with its wake: median of seven | 1,540 | 520 |

The short warm-up is hard on the old build, which had a p99 of about 300 after 100 s on four nodes. The rows for `compact`, for 128 MB and the second for `hot-kill` also have
packs side by side, reads that pass over commits and the new handling of overload. `storm` ran before the bound on loads in flight was doubled, to a quarter of the cache.

The loads and the eviction were built together, and were not timed apart. With the default disk nothing is evicted in these runs, so the first rows are the loads' gain, and the rows with small disks are mostly the eviction's.

## Wrong guesses

- **Counting every page as a read.** A scan then made its layer the most valuable on the disk for minutes. With 350 MB of disk and `steady`'s limit on reads, commit p99 was 10.6 s, and 1.2 s
  once pages within 50 ms counted as one (and misses shared their loads).
- **A fixed worth for a new layer.** With 128 MB of disk the busiest database lost its room at every merge, and its p99 went from 242 ms to 889. A new layer now inherits its database's reads.
- **Marking chunks as absent while they are rewritten.** After a hang the disk looked empty, so no read made the trial that closes its breaker.
- **A pace of 2 MB a second for a minute after a failover** is gone. The bound on bytes in flight follows the measured speed, and did no harm in `storm`.

## Not built

- **Cheaper packing on the disk.** Decompression is about 3.5% of a node's CPU in `steady`. Unpacking a whole database at its wake would cost more than that, and take 2.6 times the disk.
- **Keeping SQLite's own page cache between requests.** All copying together is 6%, and we did not find out how much of that is pages.
- **Giving a wake its head from the first bytes of the load.** It would save the second read that a large layer gets while reads are plentiful, and needs the bucket's trait to stream.

## What is left

In `cold-start` a database now costs 2.06 reads for its record and layers, and the dead logs' packs cost as many as 1.4 more. A disk that holds a fifth of the active data needs about all of `steady`'s reads, whatever it keeps.
