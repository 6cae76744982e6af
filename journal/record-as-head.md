# What a wake reads, and what a sleep writes

## The problem

Peak has 350 wakes and sleeps a second. With the hot pages at the head of a layer, each costs four writes: the
claim, a layer, the record, and deleting an old layer. That is 1,400 a second out of 3,500, all taken from the log's pace.
And a wake must not take longer for a larger database.

## The record is the head

A wake has to read the database's record anyway, and a bucket charges by the request and hardly by the byte. So the
record itself holds up to 160 KB of pages. A database of up to about 500 KB is then one object. Its wake is a read and
a swap, its sleep is a swap, and nothing is ever deleted: **two writes, not four**. A simulator scenario counts them.
A larger one writes a layer only when its record overflows, about once for every 100 KB of compressed change.

The price is that a claim uploads the pages that it has just downloaded. At 80 MB/s that is 2 ms at most.

How much should it hold? We changed the two constants by hand and ran `wake` (databases of 1 to 50 MB) for 50 s, once each,
on 8-core virtual machines. The record's limit was 2.5 times the hot part.

| hot part | wake p50, ms | p99 | bucket traffic, MB/s |
|---|---|---|---|
| none | 764 | 1,252 | 53 |
| 16 KB | 563 | 1,024 | 46 |
| **64 KB** | **367** | **748** | **18** |
| 256 KB | 365 | 713 | 28 |

64 KB is where the misses stop, and more only costs bytes. With nothing in the record, `peak --scale 0.1` on a tenth of the bucket's limit
spent 124 writes a second on records and layers where it now spends 68. The log got 202 in place of 248, and commit p99 was 320 ms in place of 275.
At full `peak`, records and layers take 776 writes a second for 350 wakes and sleeps and all checkpoints.

## Whole download against pages on demand

`wake.toml` with all databases of one size, 5 wakes a second, 4 nodes, 200 wakes a run, one run each on an 8-core virtual
machine. A wake is the first read and the first commit together. The whole download is a switch in `ab69b1c`;
it fetches the layer in one request, beside the claim.

| wake p50 / p99, ms | 1 MB | 10 MB | 50 MB |
|---|---|---|---|
| whole download | 363 / 722 | 405 / 910 | 612 / 1,116 |
| on demand, first guess at the hot pages | 419 / 766 | 478 / 908 | 494 / 941 |
| on demand, second guess (below) | 369 / 705 * | 375 / 770 * | 510 / 919 |
| whole download, beside those two | 367 / 819 * | 417 / 846 * | not run |

\* Later, and on another machine: see [the next table](#the-head-at-1-and-10-mb).

We expected pages on demand to win at every size, and at first it lost at 1 and 10 MB. A miss is a whole round trip,
while 10 MB compresses to 3 MB, which at 80 MB/s hides behind the claim's own round trip. And nearly every wake missed.

The first guess for a database that has never run here was the schema, the right edge of each tree, and the end of the file.
It forgot indexes whose keys do not rise, where an insert lands in the middle. A tree allocates pages where it is being
written, so the guess now adds each tree's 16 newest pages. On the real `wake` workload that took p50 from 469 to 365 ms and p99 from
844 to 732, and the disk used from 1,024 to 323 MB (a miss also became smaller, and one alone no longer fetches the rest).
At 50 MB a wake still misses once, probably because the
index is too large for the guess. Once a database has run, no guess is needed: the record keeps what the last wake read first and what changed last.

On demand stays, because on a narrow bucket the bytes do count: `storm` would have to move 3 GB at 200 MB/s before its last database
answered. On a wide one, downloading layers of a few MB whole at the wake would be about as fast and would spare later misses. That is not built.

## The head at 1 and 10 MB

The same switches on the code of `4cb2d23` with [reading ahead](scans.md) added. All databases of one size, 15 active, 5 wakes a second for 40 s, 4 nodes; one run each, five at a time on eight cores of
a busy machine (the generator's lag was under 5 ms at p99). With 200 wakes a run, a p99 is two or three of them.

| | 1 MB: wake p50 / p99, ms | bucket, MB/s | 10 MB: wake p50 / p99, ms | bucket, MB/s |
|---|---|---|---|---|
| no hot part | 662 / 1,120 | 3.0 | 836 / 1,305 | 26.3 |
| 16 KB | 505 / 889 | 1.7 | 596 / 1,150 | 18.6 |
| **64 KB** | **369 / 705** | **1.0** | **375 / 770** | **1.6** |
| 256 KB | 341 / 743 | 4.1 | 374 / 651 | 3.1 |
| 64 KB, and the whole download | 367 / 819 | 2.5 | 417 / 846 | 18.9 |

With the second guess, pages on demand no longer lose at either size: they tie at 1 MB, and at 10 MB are 40 ms faster on a twelfth of the bytes. A head that is too small costs nearly as many bytes as
a whole download, or more, since a second miss sends for the rest. 256 KB gains 28 ms at 1 MB, where such a record holds the whole database, for four times the bytes. 64 KB stays.

## A busy database cannot afford misses

A write that misses holds the writer's turn for a round trip. After a failover in `partitions`, the database with 800 commits a second,
a third of them on random old rows, was slow for 20.3 s and broke P5; its prefetch stood in line behind everyone's. Now four
misses in 2 s, or a log that shows ten commits a second, have the rest fetched at once, eight reads wide. The same workload then
passed, and that database was no longer among its longest waits.

## Scans of cold pages

The lab's read-back runs `integrity_check` on 1,500 cold databases at once, and in `storm` they are all on one node. They shared
the thread fairly, evicted each other's pages, and nearly all ran out of time: 1,171 of 2,000 were never read in 180 s. Fairness was the
wrong policy. Scans now take turns, eight at a time, and read the disk a chunk at a time. All 8,000 databases were then read in 75 s.
