# An uneven beat

## The problem

[The whole of `steady`](main-job-measured.md#the-whole-workloads) had a commit p50 of 136.7 ms (mark 135), a p99 of 254.95 (255) and a wake p50 of 369.1 (370). The whole of `compact` had a wake p50 of 358 (350).
A faster log would mend all of them, but `steady`'s bill was within 4% of its mark too. So the same writes had to do more.

| in whole `steady` | % of commits | % of those past the p99 | p99, ms |
|---|---|---|---|
| plain ones, of any kind and on any database | 93 | 63 | 246 |
| interactive transactions, whose read may wait for an earlier commit | 7 | 25 | 316 |
| creations | 0.1 | 12 | 691 |

An update of an old row is no slower than an append, so cold pages have left the tail. Nothing in it is a fault: it is the log's pace, and the round trips that the promises need.

## When to send

[An earlier search](slowest-commits.md#the-logs-pace-again) found that no timing beats an even one. It drew independent arrivals. But an agent commits again when it has its answer, so each landing sends a wave of commits a few milliseconds later.

This is a model of one node of `steady`: 500 commits a second, most in bursts of three, 21 segments a second on `cloud`, 8 ms outside the log, 6,000 s. Every rule makes the same number of writes. The p99 is good to about 1 ms.

| a segment leaves early for | p50 | p99 | mean of a wake's commit |
|---|---|---|---|
| nothing | 130.2 | 236.3 | 135.5 |
| a wake's commit, by half a gap, which the next gap pays back | 131.5 | 239.2 | 124.1 |
| a wake's commit, by 0.35 of a gap, paid back a tenth at a time | 130.9 | 237.2 | 124.4 |
| the number of unsent commits, and no wake | 127.6 | 238.8 | 135.9 |
| a wake's commit, the number unsent and the number in flight | 128.4 | 235.5 | 126.1 |
| **a wake's commit, the time that the unsent have waited and the number in flight** | **127.2** | **233.3** | **127.6** |
| a wake's commit, and a weight for each age, fitted by a random search | 126.2 | 233.1 | 128.1 |

We had hoped for 10 ms, and the fitted rule shows that about 3 is all there is. With no bursts the chosen rule gives 130.9 and 236.0, against 131.0 and 237.6, so it costs nothing where it gains nothing.
Going by the commits in flight alone is unstable: with a weight of 0.4 the p50 was 155.

## Reads

- **A record is read three times at once,** where the bound on raced bytes allowed two.
- **A layer's head is raced** when no load goes beside it, as on a node whose disk is full. It had been a single read there.
- **On a quick store the head is also read by itself,** since a load's megabyte takes longer than the claim. In half of `express` for 20 + 60 s, one run each, that and the early segment took a wake from 34.55 ms to 34.30, which may be noise.
- **A miss does not wait for a load of over 2 MB** while reads are to spare. Wakes of databases over 20 MB took 453 ms at p50, and those under 2 MB 366.

A second copy of the claim would gain more than any of these. It would take 17 of `steady`'s 80 log writes a second, or add a sixth to `compact`'s bill, and was not built.

## The budget, and the bound on what is owed

The fleet now aims at 76% of the bucket's writes, and not 75. All of that goes to the log, which is 2% faster for 1.3% of the bill.

`compact`'s largest node had 4,095 MiB (mark 4,000), of which 1,282 were commits that no checkpoint held. Their bound fell from 384 KB for each database to 336. `steady` is at the bound's floor, and does not feel it.
A higher floor would save it about three writes a second, on paper 4 ms at p99, but a successor would read a third more.

## Measured

The beat by itself, in the real `Log` against drawn latencies (`log/pace/tests.rs`), for the same 21.0 writes a second: p50 123.2 to 120.1 ms, p99 228.7 to 228.2, and a wake's commit 128.0 to 119.1. So the p99 gains less than in the model.

All of it together, in a draft of `d06a1a0b`, one run each on four cores of a busy machine. The reads' parts were not measured apart.

| six nodes of `peak`, 60 + 50 s | `c3d2a604` | the draft |
|---|---|---|
| wake p50; p99; creation p50 | 353; 646; 367 | 339; 635; 357 |
| commit p50; p99 | 136.7; 251 | **137.9; 261** |
| the generator's lag at p99, which shows that the second run was the more disturbed | 2.8 | 4.8 |
| dollars for a million commits | 0.313 | 0.321 |

`steady`, shortened, had a commit p50 of 134.0 and a p99 of 244, a wake p50 of 351 and a creation of 343, for $0.348.

**Seen on the way.** With 76.5% of the budget, `a_crowd_of_small_tenants_keeps_its_owner_at_useful_work` failed on one seed: its crowd of readers was not worked off in time. It passed on the build that was merged.
Nothing was mended in between, and the cause was not found, so some draws may still [collapse](bugs/retry_collapse.md).
