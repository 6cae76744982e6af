# Figures of formats 3 to 5

This was docs/performance.md until [the final figures](final-figures.md) replaced it. Most commits that it names no longer resolve.
**Outside [Default reads](#default-reads), the figures were measured with quick reads.** A mark is a goal in a workload's file, and P5 is the promise that a failover ends within 20 s.

## The main job

All have the `cloud` bucket, a day's history and no fault. `steady` is 2,000 commits a second on four nodes for 15 minutes, on databases of 1 to 50 MB. `compact` is 5,000 on two, with `--commit-target 180ms`. `large-nodes` is 21,000 on two, mostly on databases near 1 MB.
Each is one run on an AMD EPYC, with the data in memory. [The journal](upkeep-over-a-whole-run.md) has more. Marks are in brackets.

| | `steady` | one node of `compact` | `large-nodes` |
|---|---|---|---|
| the run | whole, 4 cores, `d2c3ce81`, `quick` | 130 + 150 s, 4 cores, a draft of `d2c3ce81`, `quick` | whole, 32 cores, `38b9d327`, `--release` |
| commit p50, ms | 134.4 (135) | 112 (120) | 116 (125) |
| commit p99 | 248 (255) | 176 (190) | 188 (210) |
| commit p99.9 | 347 (380) | 291 | 336 |
| commit p99 in the last quarter, over that in the first | 1.04 (1.05) | 1.03 (1.05) | 0.98 (1.05) |
| read p99 with `--quick-reads`, ms | 18 (60) | 13 | 17 |
| a sleeper's first read and commit, p50; p99 | 337 (370); 639 (700) | 311 (350); 611 (700) | 314 (350); 614 (700) |
| a creation, p50 | 353 (370) | 323 | 327 |
| KB written for a commit | 13.6 (14) | 17.5 | 15.8 |
| dollars for a million commits | 0.346 (0.35) | 0.248 (0.27) | 0.197 (0.25). Its logs are now faster, for about 0.02 more |
| the largest node, MiB | 1,108 | 3,673 (4,000) | 14,125 |

### Default reads

A default read waits for [a witness](../docs/internals/design.md#a-read), and an interactive transaction for that and then for its commit. Such transactions set the p99.

| shortened, with default settings | read p50, ms | commit p50; p99 (mark) |
|---|---|---|
| `large-nodes` with 8,000 active agents and 60 wakes a second, 20 + 25 s, twice | 84 | 108; **216 and 219** (210) |
| `steady`, the median of three runs of `b20a0af4` | 115 | 133; **309** (300) |
| `steady-s3`, the same for 45 + 30 s, on a disturbed host | **39** (35) | 142; **238** (230) |

The other two are runs of `cb6c3ec9`, whose log was [a little slower](the-one-wait.md). All are `quick` builds on 32 cores of an AMD EPYC, with the data in memory. **All miss their marks.**

## Failovers

The longest wait of a request to a database that lost its owner, by `roost-lab run workloads/NAME.toml`. **Each figure is one run,** on so many of an AMD EPYC's 32 cores while the others did other work, with the data in memory.
The builds of `38b9d327` and `87760e33` were `--release`, and the others `quick`. None of these runs lost a write or gave a wrong answer. Two other runs of `cold-start` had violations whose kind was not recorded; [in three repeats](bugs/cold_start_violations_unread.md) all were late answers. [The journal](takeover-in-format-4.md) has the takeovers' steps.

| workload | commit | cores | longest wait, s (mark) | others' commit p99, ms (mark) | |
|---|---|---|---|---|---|
| `zone-loss` | `38b9d327` | 22 | 6.5 (8) | 292 (350) | met |
| `hot-kill` | `38b9d327` | 10 | 5.5 (7) | 395 (1,000) | met; with too little CPU it has waited 32 s |
| `cold-start` | `87760e33` | 10 | 8.6 (14) | | met, on a bucket that allows twice the requests of [the run below](#the-whole-fleet-restarts) |
| `freeze`, for 30 + 42 s, seeds 31 to 33 | `1b7b60ce` | 16 | 3.81, 3.58, 3.72 (4) | 259, 197, 196 (500) | met |
| `freeze` with `key_writes_per_s = 1`, for 20 + 80 s | just before `e30d7c49` | 8 | 5.2 | | no violation |
| `power-cut` with 8,800 stored, for 45 + 45 s, seeds 31 to 33 | `1b7b60ce` | 16 | 3.45, 3.66, 3.70 (4) | 206, 199, 198 (280) | met |
| `brownout`, in which no database moves | `74782726` | 32 | 19.7 (22) | | met |
| `tests/faults/slow-drain.toml`, seeds 1 to 3 | just before `46047e65` | 4 | 17.5, 15.6, 18.4 | | no violation |

In `freeze` the longest wait is that of the database with 800 commits a second. `zone-loss` for only 45 + 42 s took [11.0, 6.9 and 6.1 s](wills.md#measured) at `1b7b60ce`. The first of those ran on a starved host, and had **86 violations** whose kind was not kept.

These were last run in format 3, on [a build after `b5586a5d`](takeover-steps.md#measured):

| workload | cores | longest wait, s (mark) | others' commit p99, ms (mark) | |
|---|---|---|---|---|
| `peak-kill` at `--scale 0.25 --duration-s 100`, with a quarter of the bucket's limits | 12 | 2.1 (3) | 252 (280) | met |
| `storm` | 12 | 7.5 (8) | 693 (1,200) | met |
| `deploy` with `key_writes_per_s = 1` | 6 | 4.9 | | no violation |

**Recovery needs spare CPU.** At `74782726`, in `brownout` the nodes go from 9 cores to 22, and in `restart` from 5 to 15. With only 16 cores for the nodes, the bucket and the load, the format 3 build's longest wait in `brownout` was 45.7 s, and `restart` broke P5 15,419 times.

### The whole fleet restarts

Each database that is in use then costs about one read if it is in a [will](../docs/internals/design.md#wills). Any other costs a write and two to four reads, so the bucket's limits decide how many can be back within P5's 20 s.

| all nodes are killed, and start a second later with empty disks | commit | cores | longest wait, s | violations of P5 |
|---|---|---|---|---|
| `cold-start-larkspire`, a tenth of the customer's databases and of S3's limits, for 45 + 42 s, seeds 31 to 33 | `1b7b60ce` | 10 | 14.2, 10.6, 13.1 | 0 |
| in format 4: half of `cold-start`, for 50 + 42 s, with 175 writes and 275 reads a second: what 3,500 and 5,500 allow each of 60,000 databases | just before `e30d7c49` | 4 | 14.5 | **379**, among 3,000 databases. The last were back after 23 s |
| in format 4: `tests/faults/restart.toml`: 60,000 databases of 48 KB on 24 nodes | `74782726` | 32 | 12.5 | 0 |

In format 4 `restart` needs nearly all of the bucket's writes for 15 s, and so has [almost no margin](bugs/restart_claims_late.md) even with CPU to spare.

## The latest runs

On quiet machines of 32 cores, unless a row says otherwise. No run lost a write or gave a wrong answer. [The journal](fault-tests-after-the-fixes.md) has more runs, and [the cost of the fixes since `b536d18`](cost-of-the-fixes.md) those of `dense`.

| workload | commit | runs | measured (mark) | |
|---|---|---|---|---|
| `peak` | `87760e33` | 1 | 40,336 commits a second; p50 136.5 ms, p99 250; 402 µs a request | met |
| `many-nodes` | `74782726` | 1 | a third of 300 nodes killed: longest wait 4.2 s (5) | met |
| `zone` | [a variant](large-fleets.md#three-hundred-nodes) of `d5c6f027` | 1 | 19,627 databases moved; longest wait 2.5 s (5) | met |
| `grey` and `partitions`, on a busy machine | `d5c6f027` | 1 each | longest waits 7.7 and 12.8 s | met |
| `neighbours`, on 8 cores | `a6049b5d` | 1 | every mark | met |
| `overload-all`, on 4 cores, with `--capacity 650` | `87760e33` | 1 | recovery in 0 s (55); 154,436 requests went unserved | met, but no mark counts [the unserved](bugs/overload_all.md) |
| `overload-one`, on 6 cores, with `--capacity 325` | `87760e33` | 1 | recovery in 0 s (55); 72,274 went unserved | the same |
| `overload-small`, on 4 cores of a busy host, with `--capacity 1900` | `87760e33` | 1 | goodput **0.60** of capacity (0.8); it **never recovered** | **missed** |
| `spike`, on 6 cores of a busy host | `87760e33` | 1 | 42,499 requests **unanswered** | **missed** |
| `too-many`, on 10 cores | `87760e33` | 1 | commit p99 831 ms (1,200), with all of the bucket's writes in use | met |

## CPU

One node, on the `cloud` bucket and with nothing forwarded. `real-sizes` is the main job's requests on 2,000 databases of 1 to 50 MB, with a read for every three commits.
Each row is one run of under a minute, of a `quick` build just after `6c0cd965`, on an AMD EPYC whose other cores were busy. [The journal](cores.md) has the profile, and `d96828e8`'s figures.

| workload | cores | commits a second | commit p99, ms | CPU for a request, µs |
|---|---|---|---|---|
| `real-sizes` | 3 | 4,500 | 194 | 294 |
| `real-sizes` | 5 | 8,000 | 176 | 327 |
| `real-sizes` | 6 | 10,000 | 190 | 321 |
| `database`, which has only one; `87760e33`, `--release` | 5 | 8,400, the most that it carried | | |

Machines differ widely. A node with little to do pays more for each request, because its caches go cold between them. On twelve cores, [a rising load](main-job-measured.md#ceilings-on-the-same-machine) reached 25,000 commits a second in format 3. `87760e33` did not carry 26,000, and made 18,800.
To find the ceiling of your own machine:

    tests/ceilings/find.py target/release/roost-lab target/release/roost tests/ceilings/real-sizes.toml out/five --cores 5

## Other buckets

The workloads' bucket has **independent delays**. A commit rides in several log writes, and waits for the first that lands. That helps only so far as one write can be quick while another is slow.
We have not measured how correlated a real bucket's delays are.

The first row is the whole of `steady`. The next three are [one of its nodes](archives.md#the-problem) for 120 + 200 s with its `[bucket]` changed, one run each, on a draft of `3ec81868`. For `express`, see [below](#quick-stores-and-small-fleets).

| the bucket | commit p50; p99, ms | wake p50; p99 | dollars for a million commits |
|---|---|---|---|
| `cloud` | 134; 248 | 337; 639 | 0.346 |
| `s3` | 133; 208 | 337; 460 | 0.337 |
| `cloud` with `correlation = 0.5`: a node's requests share half of their variance | 131; 283 | 326; 737 | 0.342 |
| `cloud` with `correlation = 1` | 137; 417 | 365; 1,166 | 0.336 |

## Quick stores and small fleets

One run each, on four cores, of a draft of `3ec81868`, unless a row says otherwise.

| | commit p50 / p99, ms | dollars at S3's prices |
|---|---|---|
| `express`, on `9fb263a3` and 8 cores. Its wake p50 is 34.4 ms (35). | 11.8 / 19.2 (12 / 20) | 17.7 an hour; 1.63 a million commits |
| `small`, which has `--commit-target 320ms` | 163 / 295 | 0.45 an hour |
| One client on a bucket with no latency, one commit after another for a minute, on `c3d2a604`. Its quick reads take 0.2 ms. | 1.0 / 3.0 | |

## Limits

[CPU](#cpu) limits the commits of a node and of a database. One node kept 40,000 databases awake at `4aa92e5`; [journal/ceilings.md](ceilings.md) has that run, and fleets of 10 to 160 nodes.

- **P5 needs room.** More than about 60,000 databases cannot all be claimed in 20 s at 3,500 writes a second. And a fleet whose survivors have no CPU to spare works off its backlog slowly, or not
  while the load lasts: offered eight times its load for 15 s (`tests/faults/spike.toml`), it keeps some requests waiting for about a minute, and in [some runs](#the-latest-runs) their clients give up.
- **A disk must hold the active databases, or the bucket have reads to spare.** With room for about a quarter of them and its reads at their limit, [a node of `steady`](upkeep-over-a-whole-run.md#a-disk-that-is-too-small) had a commit p99 of 840 ms, and left three requests unanswered.
- **A p99 of 250 ms on half the bucket's writes is not reached.** It was 340 ms at a fifth of `peak` (`e400167`). The claims and releases alone take 700 of the 1,750 ([journal/ring-of-slots.md](ring-of-slots.md)).
- One run of `74bfdb1` had a ninth of its attempts time out for 23 s, and [we do not know why](overload.md#what-is-left).

## Many sleepers

A wake, a creation, a node's start, a listing's page and an idle fleet's requests are the same with ten million sleepers as with one million: a wake and a commit take 403 ms at p50, and 740 at p99.
That is one run of `tests/ceilings/sleepers.py` with `30200316`, on three nodes and 16 cores. No more have been tried. [The journal](sleepers.md) has the rest, and works out the cost of 100 million.

## Timers and tails

`tests/ceilings/timers.py` at `7b33f030`: three nodes, the bucket and the client on one machine of 32 cores, with the `cloud` latency and the target's limits. Each timer is in a small sleeping database of its own, and 24 workers ask.
The host kept the machine's cores waiting for about 100 s in all during the second and the third run.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| 2,500 due a second for 8 s: late at p50; at p99 | 0.41 s; 0.83 s | 0.41 s; 1.12 s | 1.38 s; 2.27 s |
| 10,000 due at once: all handed out in | 2.7 s | 3.3 s | 3.8 s |
| a tail of 4 rows a second: from a write's sending to its row, at p50 | 100 ms | 100 ms | 97 ms |
| the same at 50 rows a second | 142 ms | 144 ms | 138 ms |

A timer costs 2.3 to 3.0 ms of CPU, with its wake and its deletion. Asking while 35,000 timers were not yet due woke no database.

## Commands on a whole fleet

One run of each, with default flags, on 1,000 databases of 1 to 50 MB (4.6 GB, stored in 1.7). Both buckets had the `cloud` latency. Three nodes took 500 commits a second on 100 of the databases meanwhile, and all shared four cores.

| command | seconds |
|---|---|
| `backup`, the first | 15.2 |
| `backup`, straight afterwards: 109 databases and 20 MB | 9.1 |
| `serve` on that backup, until it is ready | 1.0 |
| `verify --quick` of the backup | 37.6 |
| `sql --prefix`, a query | 14.4 |
| `sql --prefix`, a `CREATE TABLE` | 26.8 |
