# What a commit does below its database

## The problem

A request in `steady` took 0.98 of `d96828e8`'s CPU, and the goal was 0.6. [The last round](cores.md) blamed cold code and cold data. This one set out to remove whole stages
from SQL, pages and publishing, and to touch far fewer bytes. **It gained 3 to 4%.** There were few stages to remove, and cold data is the smaller cause. The larger is the layout of the code: see [guided builds](guided-builds.md).

All runs are of `quick` builds in format 4, on a virtual AMD EPYC (family 26) whose other cores were compiling. *The quarter* is one node of `steady` with four threads and its usual load and sizes, so nothing is forwarded.

## One commit, counted

The lab's append (BEGIN IMMEDIATE, two INSERTs, one with RETURNING, COMMIT and a skipped ROLLBACK) on an awake database of 3 MB. Each figure is the mean of 20 commits, by breakpoints in a real node.

| | `74782726` | now | the least that it needs |
|---|---|---|---|
| statements compiled; connections opened | 0; 0 | 0; 0 | 0; 0 |
| steps of statements, none of them ours | 5 | 5 | 5 |
| pages copied into SQLite | 7 | 7 | 4, which it changes |
| of those, from the base; from the disk, and so decrypted and unpacked | 2.25; 0.15 | 2.25; 0.15 | |
| pages copied to the journal; out of SQLite | 4; 4.15 | 4; 4.15 | 0; 0 |
| transient databases opened | 1 | 0 | 0 |
| look-ups of a module | 4 | 0 | 0 |
| SQLite's allocations | 48 | 27 | |
| blocks of replies compressed | 0.1 | 0.1 | 0.1 |

A page from the disk takes two system calls, and nothing else here takes any. So a commit was near its minimum already, but for eleven copies of a page, eight of them within the processor's cache. The journal's take 0.5% of a busy node's CPU, and those out of SQLite 0.7%.

**Most pages are unpacked for reads, and not for commits.** One read in a hundred scans its whole database. On a busy node, reading pages is 15% of the CPU, and 7.2 of those points are in requests that have read more than 32 pages. zstd alone is 6.7.

## What was kept

| | share of the quarter's profile before |
|---|---|
| RETURNING keeps its first row in a register, and opens a table only for the second. | 0.5% |
| A read's skipped ROLLBACK is not compiled to learn what it is. | 0.6% |
| A connection that has had no virtual table looks up no module. The journal grows by two pages at a time. | 0.4%; part of 0.8% |
| A changed page is compared once, for both the log and the undo. | part of 0.9% |
| A scan reads 16 pages in one call, and keeps them only if the cache has room or the database was scanned in the last 5 s. | part of 2.4% |
| Spare blocks pass between threads through a depot, and tokio's tasks use them too. | part of 4.7% |

The quarter for 65 + 25 s, side by side on four cores, with seeds 41, 42 and 43. No run had a violation. The last row lacks the change for tokio's tasks.

| | µs a request | commit p99, ms | the node's memory, MiB |
|---|---|---|---|
| `74782726` | 516; 564; 562 | 242; 251; 246 | 850; 869; 861 |
| the first five changes | 502; 545; 546 | 231; 239; 258 | 838; 857; 856 |
| and the depot | 499; 537; 548 | 246; 246; 264 | 843; 848; 842 |

So the depot gains nothing that can be told from noise under a light load. In one profile it took the allocator from 4.9% to 4.4% of the samples, and page faults from 2.1% to 1.5%. It was not timed alone on a busy node.
`d96828e8` ran beside these too, but had not worked off its wakes (p99 6 to 11 s), so its 709 to 821 µs are no basis for a ratio.

## What was not

**Prefetching all that a request will touch.** Over 1 GiB, a miss that is waited for takes 458 ns here, and one of forty that were prefetched 38. The engine alone takes 11 to 15 µs a request on one database, and 28 to 31 on 10,000.
So each database recorded the first 96 blocks that its last request used (connection, statements, page map, pages) and the next prefetched them, with whatever the database's structs point to. I expected 4 to 6%.
Of about 14,600 samples SQL lost 300, and the rest of the call gained 220, for the prefetching itself. The code is in `c9e22312`. It also prefetched in the maintenance round, which took that from 1.7% to 1.1%, but the round now skips most databases.

**Huge pages from the start.** They take that miss from 458 ns to 271, but the first touch of 4 KiB from 2.4 µs to 8.1. One run of the quarter with databases of 1 to 6 MB, side by side on overloaded cores:

| on huge pages | nothing | the heap (70% of the resident set) | the program's text | both |
|---|---|---|---|---|
| µs a request | 404 | 409 | 415 | 416 |

**Pages that unpack faster.** In a loop over a database of the lab's text. Prose behaved alike; on short rows level -1 cost 15% more bytes.

| zstd | level 1 | shortest match 6 | 7 | level -1, which has no Huffman code |
|---|---|---|---|---|
| bytes a page | 1,505 | 1,529 | 1,561 | 1,929 |
| µs to unpack | 7.8 | 7.8 | 7.8 | 4.4 |

The last would save about 3% of a busy node's CPU, for 28% more bytes in the bucket, on the disk and in every wake.

**Not built: pages that SQLite uses in place.** All copying into SQLite is 1.7% of the quarter and 2.7% of a busy node, and much of that is the first miss, which would stay. `xFetch` serves no cursor that writes.
SQLite's own cache, [kept between requests](sql-on-coroutines.md), is as cold as ours. **Nor was compressing on another thread.** It is 23% of the work of one busy database's thread, but moving it saves no CPU.

## A commit of 1 MB

It takes about 230 ms on the `cloud` bucket. On one with no latency, 30 of them took 6 ms at best, and 14 and 18 at the median of two runs, on overloaded cores. The rest is two writes to the bucket, one after the other:
[the overflow object, and then the segment with its pointer](large-commits.md). Only putting such a commit in its segment would halve that, and every small commit there would wait for its bytes.

## Why `large-nodes` costs more as it runs

Whole, at `c29786cb`, its nodes went from 12.3 cores to 20 at a constant load. A quarter of one node, with archives, was profiled for 20 s at each end of the timed part.
The request threads' samples rose by 3%. The background's went from 270 to 770, of about 5,000, as checkpoints began. That explains a rise of about 15%, and not of 60.
