# Spending the bucket's requests where the p99 is

## The problem

Transactions are 7% of the commits, and wait twice. So the main job's p99 is about their 87th percentile, and nothing else moves it.

Two slices of `peak` show it, each with its share of the bucket's limits. *Small* is 4 of the 80 nodes, with 500 commits a second each, for 65 + 70 s. *Larger* is 2 of 24 nodes, with 1,700 each, for 45 + 55 s.
Fewer agents were active than their share, so that the start's wakes would end sooner. The builds are `quick`. They ran side by side on seven cores of a busy machine, where the generator's lag was 2 to 3 ms at p99.

What a small node's p99 of 312 ms would lose, by a model of one node and by runs with a part left out:

| | ms |
|---|---|
| segments and peeks timed by who waits for them | 12 in the model |
| peeks at 30 a second, where they had **18** | 7 in the model |
| no rests of the request threads | 7, in one run |
| two more segments a second | 6 in the model |

We had believed [the 35 peeks](peeks.md#how-many) of an earlier model. A node's metrics showed that its 4.4 wakes a second made 40 of its 69 reads, since each races three copies of the record and of the catalogue.

## A beat by urgency

[The earlier beat](uneven-beat.md) added up waiting time, and counted a transaction's commit as eight. But one whose first step took 70 ms is in no danger, and one whose step took 160 is.
Now each commit's urgency grows exponentially with its client's whole wait, and a segment leaves when their sum reaches a threshold. Peeks keep the same beat, in which a transaction's step counts its commit's wait ahead.

| in the model, with 23 segments and 33 peeks a second | p50 | p99 | a plain commit's p99 | a read's p99 |
|---|---|---|---|---|
| an even beat | 131 | 306 | 228 | 167 |
| the earlier one | 129 | 298.5 | 230 | 167 |
| segments by urgency | 123 | 293 | 231 | 169 |
| peeks by urgency | 129 | 292 | 230 | 173 |
| **both** | **126** | **286** | 231 | 173 |
| and a commit that another transaction waits behind counts for more | 127 | 285 | 230 | 173 |

The last was not built. Real nodes gain about half of what the model does, and peeks by urgency take only 3 ms off a transaction.

**The first build made plain commits 15 ms slower at p99.** A copy could ride only half a gap early, so it missed the segments that had been moved up, and the next came late. It may now ride three quarters of a gap early.
That left 7 ms, which went once commits in flight kept a fifth of their urgency. No setting gave plain commits a better p99 than an even beat does.

## Peeks before third copies

While peeks use most of the reads that are left to them, a wake races two copies of a read, not three. A creation keeps three for its looks at markers, since it is a commit, and among the slowest.
A node with quick reads, or with reads to spare, races as before. With no racing at all a wake would lose about 50 ms, on paper, and miss its mark.

## A pace by the square root of the load

A log kept to 50 segments a second until it had 3,200 commits a second, so a larger node used a fifth of its writes. Delay costs in proportion to the commits times the gap, and the bill goes with the pace, so the best pace goes as the square root of the load.
It is now the root of three times the commits: 50 up to 830 commits a second, 71 at 1,700, 102 at 3,500, and 143 from 6,800. A commit's part of the bill still falls as the load grows, and is nowhere much above a small node's.
Small nodes are held by their budget and the largest by the shortest gap, so neither changes, nor does a log with a target.

In the model, 100 a second would take 14 ms more off the larger nodes, for $0.49 a million commits. Twice the peeks gain as much for a dollar as more segments do.

## Measured

Each cell has the runs of three seeds, with no violation. The beat's constants were still being settled, within a millisecond by the log's own tests.

| small nodes | `21bbe988` | the beat by itself | and fewer copies |
|---|---|---|---|
| **commit p99**, ms | 313, 310, 311 | 306, 296, 307 | **300, 295, 304** |
| commit p50 | 136, 134, 134 | 133, 129, 133 | 133, 131, 134 |
| a plain commit's p99 | 241, 239, 242 | 239, 237, 243 | 243, 236, 243 |
| read p99 | 197, 195, 194 | 197, 192, 197 | 190, 186, 190 |
| wake p50 | 340, 336, 338 | 339, 334, 339 | **353, 343, 355** |
| creation p50 | 363, 351, 368 | 365, 357, 354 | 354, 372, 359 |
| dollars for a million commits | 0.373, 0.365, 0.378 | 0.375, 0.372, 0.373 | 0.371, 0.374, 0.374 |
| CPU for a request, µs | 401, 380, 342 | 405, 386, 339 | 406, 387, 354 |

On a fourth seed a compiler shared the cores, and the three had 1,550, 1,826 and 2,141 ms.

| larger nodes | `21bbe988` | all three changes |
|---|---|---|
| **commit p99**, ms | 239, 246, 244 | **221, 222, 223** |
| commit p50 | 115, 116, 116 | 103, 105, 105 |
| read p99 | 137, 142, 138 | 122, 125, 124 |
| dollars for a million commits | 0.291, 0.294, 0.297 | **0.368, 0.372, 0.374** |
| KB written for a commit | 9.5, 9.5, 9.5 | 10.4, 10.2, 10.1 |
| CPU for a request, µs | 348, 304, 312 | 364, 315, 327 |

By itself the pace took 17 ms off, in one pair of runs: 249 to 232.

## What stands in the way

- **A small node has 23 segments a second.** Its wakes take a third of the writes that it may spend, and over half of the reads even now. That also keeps the p99 of reads over its mark of 180.
- **The rests** cost 7 ms and save 7% of the CPU. A transaction meets twelve, so to spare it them is to have none.
- **`large-nodes` was not run, and should not change.** Its gap of 7 ms is too short for the beat, which gains it 2 ms in the model. More segments would need a larger ring.
- A burst of wakes slows the log and the peeks for a minute, since what others spend is averaged over 30 s. With all of its agents woken in the warm-up, a small node had 20 segments a second.
