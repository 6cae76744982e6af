# Where a commit's wait goes

The log's pace alone predicted a large node's p99 at about 145 ms, and 165 was measured. With [peeks](peeks.md), the main job was still short of its marks of 210 ms (`large-nodes`) and 300 (`steady`).

## A large node

`large-nodes` with 8,000 active agents and 60 wakes a second, for 20 + 25 s, on a quiet machine of 32 cores. `cb6c3ec9` has the switches, and times each commit inside the log. It is a `quick` build, and **each row is one run**.

| | a plain commit: p50; p99 | in the log alone | a transaction's p50 | **p99 of all** | µs a request |
|---|---|---|---|---|---|
| no peeks | 109; 163 | 99; 151 | 226 | **256** | 343 |
| peeks, twice | 107; 161 | 99; 151 and 100; 151 | 194, 193 | **219, 216** | 344, 295 |
| and no rests | 104; 160 | 99; 159 | 188 | **212** | 357 |
| and rests of 1.5 ms, not 4 | 105; 160 | 99; 161 | 190 | **213** | 315 |
| and four copies, not five | 104; 168 | 97; 157 | 191 | **216** | 317 |
| and a gap of 6.4 ms, not 8 | 103; 150 | 97; 150 | 189 | **212** | 305 |

So a plain commit's wait is:

| | p50 | p99 |
|---|---|---|
| 125 segments a second, with free bytes and a copy in each: the limit | 85 | 125 |
| **the segment's bytes**: 750 KB, which is 82 commits five times over, at 80 MB/s. The real `Log` against drawn delays gives this too | +11 | +25 |
| encoding, HTTP and timers on the log's thread, which is a fifth busy | +3 | +1 |
| forwarding, SQL and rests | +8 | +10 |
| waiting for an earlier commit of the database | 0 | +1 |

We had suspected the log's thread and the order of landing. It is the bytes. Fewer copies lose in the tail what they gain in the median, so only more segments or smaller commits help.

A fifth of the slowest 1% are creations, and nearly all the rest transactions.

## A small node

`steady` has 44 writes a second for each node. Claims, releases, packs and the lease take about 12, and nearly all of those are a wake's two. The log had 21.
A model of one node, with 30 peeks a second, 6 ms for each request's way, and transactions that wait for the one before them in their database:

| segments a second | 17.5 | 21 | **23.3** | 26 | 32, the whole budget |
|---|---|---|---|---|---|
| commit p50; p99 | 134; 316 | 127; 301 | **123; 295** | 120; 287 | 115; 275 |

One real run, of 45 + 45 s with 4,300 stored agents, had 17.5 segments, because the start's wakes were still in the budget's average. It gave 143; 327, so **real nodes are about 10 ms above this model**, and short runs understate the whole.

An eighth of the transactions meet another in their database. Those must wait for its commit, which costs the p99 10 ms that no witness can save.

## What was taken

| | gain at p99 | cost |
|---|---|---|
| The fleet aims at 81% of the writes, not 76% | 6 ms on `steady`, in the model | 6% of the bill, also with quick reads. With the peeks' 7%, that is nearly all of the 15% that was allowed |
| A transaction's commit counts as eight in [the beat](uneven-beat.md) | 4 ms on `steady`, in the real `Log` against drawn delays. Weights of 4, 16 and 32 gave 2, 4 and 3 | 1 ms at p50 |
| The shortest gap is 7 ms, not 8 | 3 ms on a large node, in the same way | 4% of its bill. At 6.4 the lease would need renewing more than once a second, which some stores refuse |
| Rests of 2 ms, not 4 | 3 to 6 ms on a large node, by the table | [About 6% of the CPU](cpu-per-request.md) with several threads. The runs above are too noisy to show it |

## What was not

- Peeks that are timed by transactions: 3 ms on `steady` in the model, and 2 more for reads.
- Up to 16 or 24 segments in flight, and not 12: under 1 ms. That limit holds a busy log a few percent below its pace.
- Fewer copies of large commits: about 1 ms, on paper.

## Together, on `steady`

`steady`, shortened, with default settings: three runs each of `aa27ec44` and `b20a0af4`, alternately, on a quiet machine of 32 cores. The second also has the catalogue, tickets and young rings.

| | `aa27ec44` | `b20a0af4` |
|---|---|---|
| commit p99, ms (mark 300) | 342, 340, 340 | **312, 309, 308** |
| commit p99.9 | 447, 438, 437 | 415, 411, 402 |
| commit p50 | 134 | 133 |
| read p50; p99 | 134; 241 | 115; 195 |
| wake p99 | 613 | 638 |
| the bucket's writes; reads, a second | 133; 102 | 140; 233 |
| dollars for a million commits | 0.348 | 0.391 |
| CPU for a request, µs | 544 | 575 |

**What stops the mark** is the other mark. By the model above, 9 ms take about four more segments a second on each node, which is a tenth of the bill, and the bill has 3% left. Two thirds of the upkeep is a wake's claim and release, which rule 1 requires.

## Left open

The four changes have not been timed together on `large-nodes`. Their gains add up to about 208 ms there, so its mark may go both ways.
On paper `steady-quick` now costs $0.366 for a million commits, and misses its mark of 0.35.
