# Where a long run's writes and bytes go

## The problem

In format 4, `steady` wrote 15.0 KB for a commit (mark 14), and its p99 had no room. `large-nodes` cost $0.284 for a million commits (0.25).
The figures for `steady` are of [one of its nodes](archives.md#the-problem), one run each.

## Bytes

Of 15.15 KB, the log took 6.0, packs 4.6, records 2.8 and layers 1.7. Nearly all of that is the same commit, written 5.2 times. So we took 11,378 commits out of a running node's packs, and compressed their parts alone.

| bytes in a mean commit | plain | LZ4 | zstd |
|---|---|---|---|
| whole pages: tables' leaves; overflow; indexes; others | 2,016; 818; 515; 246 | 809; 475; 346; 138 | 590; 326; 204; 106 |
| ranges: tables' leaves; indexes' | 625; 327 | 450; **327** | 693 for all |
| the reply | 742 | **360** | 295 |
| all together | 5,420 | 2,742 | 2,153 |

Two parts were surprises. An insert into an index shifts its page's list of cells, which no compressor shortens. And a reply is nearly all the protocol's own words.

| option | saves, of 2,742 | |
|---|---|---|
| **A move within a page** | about 260 | Built. One comparison of the two lists' ends |
| **A fixed dictionary of those words** | about 280, by difference | Built. A block that uses none decodes as before |
| The old page as LZ4's dictionary | 440, the moves' part included | It hashes 4 KB for each changed page |
| zstd | 590 | Three times LZ4's CPU, on the request's thread |
| Zeroing pages' free space | 140 | The page in memory would have to change too, since later ranges are against it |
| Ranges for a page's first change too | perhaps 1,000 | A successor would have to fetch those pages before it could replay |

With the first two, packs fell from 4.6 KB for a commit to 3.6, and the whole from 15.15 to 12.4.

## Writes

| a second | the least | before | after |
|---|---|---|---|
| records | 8.75 | 9.8 | 9.25 |
| layers | | 1.08 | 0.77 |
| packs; the lease; listing the members; archives | | 0.75; 0.38; 0.21 | 0.74; 0.40; 0.22; 0.09 |
| **all upkeep**, with creation markers and notes | | 13.2 | 12.3 |
| the log | | 19.8 | 21.0 |

The run before aimed at 75% of its budget and the one after at 76, which is 0.4 of the log's gain.

**A wrong guess:** that the records beyond the least were early checkpoints. With smaller commits the node was well under its bound on what is owed, and they stayed at 9.9.
They were copies: a write that a client may wait for is sent again after a slow round trip, which one in ten takes. A claim needs that, but a sleep now gets a copy only when it stalls.

So seven tenths of upkeep are claims and releases, and no other part is worth 4% of the log.

One node of `compact`, with its real sizes, for 130 + 150 s: commit p50 112 ms and p99 176, wakes 311 and 611, $0.248, and 3,673 MiB. The whole workload had taken 5,184 MiB and $0.271 in format 4 before.

**A test that failed once.** `machines_that_keep_pausing_for_two_seconds_are_seldom_sealed` had two seals on its first seed, where it allows one, with these changes on the health rule that has since been replaced.
It passed once they were on the new rule. The cause was not traced.

### `large-nodes`

Its 200 checkpoints a second were for memory. Maintenance planned to hold 7.5 GB of a node's 24, since the ledger reserved 5.7 for requests and checkpoints. It also charged a commit's ranges and reply as if they were pages.
Reserves now stop growing at a ledger of 4 GiB, and only whole pages are charged. A tenth of one node, given the same part of its memory as that now plans for:

| writes a second; the least for records is 25 | before | after, with fewer copies too |
|---|---|---|
| records; layers | 37.0; 3.3 | 26.8; 0.9 |
| KB written for a commit | 19.2 | 15.5 |

The whole workload then met every mark on `38b9d327`: 116 and 188 ms, 514 records a second, and $0.197. Before, in format 4, it made 1,098 records a second for $0.392, and its CPU rose from 12 cores to 20 once memory was full.

**Taken back:** that run's logs waited for 128 commits before they sent sooner than usual, and not 64, which is 165 segments a second for 245. Against drawn latencies, with commits of 2.2 KB, a log then has too little room for copies, and a p99 of 249 ms.
The 80 writes add $0.019 on paper. The workload has not been run since.

## The whole of `steady`

`d2c3ce81`, seed 93, on four cores, met every mark: see [the manual](figures-of-formats-3-to-5.md#the-main-job). Its log had 83.3 writes a second and upkeep 50.0, of which records 36.9.
The p50 has 0.6 ms to spare and the bill 1.3%, and either is bought with the other. The p99 gained 7 ms.

## A disk that is too small

One node of `steady` with its real sizes and a disk of 350 MB, for 120 + 200 s, about a quarter of what its active databases store. Its reads were at their limit, 66 of 69 a second, so the backlog of its warm-up lasted into the timed part.
The p50 was 138 ms and the p99 840, with the last quarter's 0.12 of the first's. **Three requests went unanswered.** It read 17.4 KB for a commit, where the whole workload reads 14.9, so layers did not take turns. Format 3 was not run beside it.
