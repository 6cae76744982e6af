# The main job, before and after the work on speed

The changes between `d96828e8` (old) and `ad758021` (new) had been measured on slices of a workload. This times them together, so it does not say what each gains.
**`steady`'s commit p99 fell from 290 ms to 247, and its read p99 from 215 to 11. Its wakes' median still misses its mark, by 2 to 3 ms.**
No run had a violation, an unanswered request or a healthy takeover.

## Method

Old and new alternated, three runs each, on a virtual machine that ran nothing else: 32 cores of AMD EPYC (family 25), 128 GiB, data in `/dev/shm`. At least 73 GiB stayed available.
Both were built with `cargo build --profile quick -p roost -p roost-lab`, and driven by the new lab and workloads. The bucket is simulated. The four workloads ran side by side:

    taskset -c 0-15  roost-lab run workloads/steady.toml --stored agents=6600 --warmup-s 100 --duration-s 130 FLAGS
    taskset -c 16-23 roost-lab run workloads/express.toml FLAGS
    taskset -c 24-29 roost-lab run workloads/wake.toml --stored agents=2000 --warmup-s 140 --duration-s 70 FLAGS
    taskset -c 30-31 roost-lab run workloads/small.toml FLAGS

`FLAGS` is `--seed SEED --ignore-marks --roost BUILD/target/quick/roost --scratch /dev/shm/lab/NAME --out o/NAME`.
Each cell gives seeds 71, 72 and 73, in that order. Times are in ms, and **bold** misses its mark. The mark of no healthy takeovers, which all but `wake` have, was always met.

## `steady`, shortened

| | mark | old | new |
|---|---|---|---|
| commits a second | 1,975 | 2,013; 2,023; 2,014 | 2,013; 2,023; 2,015 |
| commit p50 | 135 | **138.1; 138.2; 140.6** | 133.9; 133.7; 134.2 |
| commit p99 | 255 | **293; 290; 290** | 247; 247; 249 |
| commit p99.9 | 380 | **539; 532; 534** | 348; 356; 356 |
| drift of commit p99 | 1.05 | 0.948; 1.005; 0.911 | 1.035; 1.011; 1.046 |
| read p99 | 60 | **215; 212; 216** | 11.3; 11.1; 11.5 |
| wake p50 | 370 | **414; 414; 421** | **373; 372; 372** |
| wake p99 | 700 | **798; 769; 810** | **700.6**; 664; 678 |
| create p50 | 370 | **437; 460; 447** | 365; 365; 360 |
| KB written for a commit | 14 | **15.0; 15.1; 15.1** | 12.8; 13.0; 13.2 |
| dollars for a million commits | 0.35 | **0.358; 0.357; 0.356** | 0.340; 0.338; 0.337 |
| CPU for a request, µs | | 728; 733; 787 | 617; 596; 623 |
| longest wait | | 1,153; 1,080; 1,046 | 936; 937; 971 |
| bucket reads a second | | 138; 129; 130 | 78; 78; 77 |

The new build's drift is higher than the old one's in every pair, and near its mark. It also puts checkpoints off, so 130 s may flatter its bytes and dollars. Only the whole 900 s can judge these marks.

## `express`, whole

| | mark | old | new |
|---|---|---|---|
| commits a second | 2,950 | 3,018; 3,012; 2,997 | 3,018; 3,012; 2,997 |
| commit p50 | 12 | **22.1; 22.3; 22.8** | 10.5; 10.6; 10.5 |
| commit p99 | 20 | **42.2; 51.4; 54.7** | 17.5; 18.3; 17.7 |
| commit p99.9 | | 54.6; 80.0; 92.9 | 29.8; 32.5; 30.7 |
| read p99 | | 29.5; 31.0; 39.3 | 8.2; 8.7; 8.2 |
| wake p50 | 35 | **54.7; 54.4; 55.3** | **35.1; 35.4; 35.2** |
| wake p99 | | 83; 101; 114 | 92; 90; 88 |
| create p50 | | 47.2; 46.9; 48.1 | 28.9; 29.1; 28.7 |
| KB written for a commit | | 9.9; 9.8; 9.8 | 14.1; 14.0; 14.0 |
| dollars for a million commits | | 0.350; 0.351; 0.351 | 1.67; 1.68; 1.66 |
| CPU for a request, µs | | 498; 468; 507 | 562; 585; 549 |
| longest wait | | 479; 488; 491 | 224; 228; 219 |

Half the wait costs 4.8 times the bucket's writes, and so 4.8 times the dollars at S3's standard prices, with default settings. It also takes 13% more CPU.

## `small`, whole

The old build has no `--commit-target`, so it ran without the workload's 320 ms. The new one's commits are slower by design, for a sixth of the bill.

| | mark | old | new |
|---|---|---|---|
| commits a second | 95 | 99.6; 101.1; 100.4 | 99.6; 101.1; 100.4 |
| commit p50 | | 111; 111; 111 | 163; 161; 159 |
| commit p99 | 350 | 159; 160; 161 | 297; 293; 295 |
| commit p99.9 | | 313; 343; 293 | 359; 364; 376 |
| read p99 | | 125; 123; 127 | 6.7; 7.1; 6.6 |
| wake p50 | | 340; 341; 343 | 405; 391; 400 |
| wake p99 | | 491; 466; 481 | 599; 610; 555 |
| KB written for a commit | | 21.2; 20.7; 20.7 | 10.6; 10.6; 10.8 |
| dollars an hour | 0.50 | **2.70; 2.69; 2.66** | 0.434; 0.441; 0.454 |
| dollars for a million commits | | 7.54; 7.38; 7.36 | 1.21; 1.21; 1.26 |
| CPU for a request, µs | | 1,035; 1,041; 1,103 | 735; 717; 713 |
| longest wait | | 491; 467; 481 | 599; 610; 555 |

## `wake`, shortened

With 2,000 databases for the file's 3,000, the nodes' disks hold a larger share of the data. That may favour the new build, which keeps pages across a sleep.

| | mark | old | new |
|---|---|---|---|
| commits a second | | 419; 416; 422 | 419; 416; 422 |
| commit p50 | | 107; 107; 109 | 106; 105; 107 |
| commit p99 | 500 | 180; 180; 179 | 183; 184; 181 |
| commit p99.9 | | 303; 303; 265 | 327; 311; 308 |
| read p99 | | 107; 107; 109 | 7.5; 7.0; 7.0 |
| wake p50 | 350 | **377; 374; 380** | 349; 345; 344 |
| wake p99 | 700 | **770; 738; 739** | 679; 629; 631 |
| largest node's memory, MiB | 700 | 251; 251; 248 | 251; 254; 245 |
| largest node's disk, MiB | 280 | 256; 256; 256 | 256; 256; 256 |
| KB written for a commit | | 28.4; 29.6; 28.9 | 25.5; 25.3; 25.3 |
| dollars for a million commits | | 2.98; 2.99; 2.95 | 3.02; 3.04; 2.99 |
| CPU for a request, µs | | 849; 873; 940 | 890; 807; 825 |
| longest wait | | 984; 949; 919 | 861; 746; 880 |
| bucket reads a second | | 55; 54; 53 | 87; 86; 87 |

## What this does not show

- **No fault was inflicted.** `power-cut` and `compact` did not fit beside `steady`, and were not run. Nor was the whole of `steady`.
- The workloads had their own cores, but shared memory and caches. `express` ends first, so its read-back ran during `steady`'s timed part, for both builds.
- The machine's host was busier during the old build's third run: `steady`'s generator lagged 3.3 ms at p99, and 2.0 in the other five. That run's CPU figures are the least sure.

## The whole workloads

One run each of `c3d2a604`, with the `quick` profile and the data in memory. None had a violation or a healthy takeover.
`steady` had seed 82, and 8 cores of a machine whose others were building. `compact` had seed 81, and 20 cores beside a shortened `steady`.

| | `steady` | `compact` |
|---|---|---|
| commit p50; p99; p99.9 | **136.7**; 254.95; 354 | 116.4; 185.6; 302 |
| drift of the p99 | 1.029 | 1.018 |
| wake p50; p99; creation p50 | 369.1; 666; 356 | **357.7**; 643; 331 |
| writes a second; of those, upkeep; records; layers | 131.4; 51.6; 38.5; 4.4 | 245; 126; 99; 15 |
| owed on the worst node, MiB; its growth | 384; 1.05 | 1,282; 1.00 |
| the largest node, MiB | 1,117 | **4,095** |
| dollars for a million commits | 0.338 | 0.254 |

**Shortening `steady` flatters its p99 by about 7 ms.** A short run ends before what is owed has reached its bound, so its upkeep takes 46 or 47 writes a second, and the log has the other five.
[An uneven beat](uneven-beat.md) is what followed.

Shortened, with seed 81 on 12 cores, a correlation of 0.5 gave a commit p99 of 297 and one of 1 gave 504. The real `Log` against drawn latencies had said 275 and about 410, for the log's wait alone.

One client on a bucket with no latency made 51,331 commits in a minute, at 1.03 ms (p99 2.98, and 1.11 at p50 in the last quarter). Its reads took 0.21.

One database took 800 keyed writes a second for 15 minutes, each with a reply of 2 KB, and all were answered. The script then killed the node, repeated each client's first request, and failed, since all 200 ran again.
Those keys were 15 minutes old, and a key lasts ten. With keys of nine minutes, on a draft of `d06a1a0b`, 720,000 writes applied once each and all 200 repeats got their first reply.

### Two collapses

Each had 32 cores to itself. Neither had a violation, and neither recovered.

| `c3d2a604`, whole | commits a second | unanswered | the nodes' cores | seconds that the machine's CPUs waited for their host |
|---|---|---|---|---|
| `large-nodes` | 12,033 of 20,800 | 899,000 | 14.1 | 2,427 |
| `peak` | 6,871 of 40,000 | 5.0 million | 27.3 | 340 |

In `large-nodes` the busiest databases were already going unanswered when the warm-up ended. It was the first run on a fresh machine, whose memory had never been touched.

`peak` fits that machine only below about 500 µs a request, and **a request to a small database costs 8 to 9% more than at `d96828e8`.** These are three of its nodes with their share of the load and the bucket, for 40 + 35 s, old and new side by side on four cores:

| µs a request | `d96828e8` | new |
|---|---|---|
| a draft of `d06a1a0b` | 468 | 507 |
| `d5c6f027` | 420 | 459 |
| the draft, with 30 nodes and a hundredth of the load | 2,406 | 2,526 |

So it is not the size of the fleet. We had suspected the log's copies and the raced reads, but the profiles of the second pair show no one cause. Of 10% more samples, the kernel has 1.7, `node/runtime` 1.2, `alloc` 0.9, JSON 0.8 and the log's whole thread 0.6.

### A second try

On another machine of 32 cores, with 90 GB of its memory touched beforehand. Its CPUs waited for their host for at most 32 s in a run. One run each, with seed 81, and no violation.

| | commits a second | commit p50; p99 | wake p50; p99 | µs a request | dollars for a million commits |
|---|---|---|---|---|---|
| `large-nodes`, whole, `bcd5cd8e` | 21,114 | 110.7; 179.0 | 316; 597 | 390 | **0.284** |
| `peak`, whole, `bcd5cd8e` | **9,934,** and 4.4 million unanswered | | | | |
| `peak`, 90 + 40 s, `d96828e8` | 40,364 | **174; 373** | 453; **820** | 482 | 0.318 |

**`peak`'s collapse is a regression.** At 23,000 commits a second in the warm-up, the old nodes took 19.6 cores and the new 21.2. The old ones then just fitted, on 25.7. The new ones fell behind near 30,000 a second.

`large-nodes` makes 1,103 writes a second, of which the logs have 245 and records 709. Claims and releases need 500, so about 200 are checkpoints, with 87 writes of layers beside them. Its 1,694 reads cost $0.032 of the $0.284.
Either 145 fewer writes a second or fewer raced reads with them would meet the mark, and its p99 has 31 ms to give. That was not tried.

### `steady`, shortened, on three builds

Each had four cores of a machine whose others were busy, and the builds took turns, two runs at a time. So the CPU figures are not to be compared closely. `9353c57` had its own lab. Seeds 74, 75 and 76; a third run of `d06a1a0b` was stopped in its read-back for lack of time.

| | `9353c57` | `d96828e8` | `d06a1a0b` |
|---|---|---|---|
| commit p50 | **140.7; 140.5** | **141.6; 142.3; 138.0** | 133.7; **135.3** |
| commit p99 | **297; 300** | **295; 293; 290** | 242; 248 |
| commit p99.9 | **524; 532** | **552; 535; 537** | 334; 362 |
| read p99 | **223; 224** | **214; 211; 213** | 18; 26 |
| wake p50 | **420; 422** | **418; 421; 415** | 350; 354 |
| wake p99 | **771; 792** | **772; 778; 798** | 621; 643 |
| create p50 | **409; 420** | **454; 442; 436** | 349; 359 |
| dollars for a million commits | **0.357; 0.357** | **0.355; 0.356; 0.356** | 0.348; 0.348 |
| CPU for a request, µs | 451; 441 | 612; 669; 513 | 589; 640 |

Neither the whole of `steady` nor of `compact` has a result on `d06a1a0b`.

### Ceilings on the same machine

One run each, side by side on the machine of the second try. The new build is `bcd5cd8e`.

| | `d96828e8` | new |
|---|---|---|
| one database, five cores | 4,000 a second at a p99 of 224 ms; 6,000 at 314 | 11,267 of 12,000, at 736 |
| `real-sizes`, five cores | 6,000 at 267; 335 µs a request | overloaded: 11,140 of 14,000; 321 µs |
| `real-sizes`, twelve cores, as the load rose | | 18,300 at 226; 25,000 at 256; beyond that it fell to about 21,000 |
| `steady`, shortened, with routed clients and 12 cores | | p50 132, p99 245; 505 µs; every mark met |

## For comparison: `9353c57`, one run each

The same 40,000 commits a second on 80 nodes and the `cloud` bucket, with databases of 1 to 50 MB:

| | `peak`, 48 KB | 1 to 50 MB, 80 machines | 1 to 50 MB, a twentieth of the fleet and load, 20 minutes |
|---|---|---|---|
| commit p50 / p99, ms | 134 / 247 | 153 / **313, and still rising** | 149 / 297 |
| log segments a second for each node | 21 | 21, falling to 17 | 19, falling to 15 |
| bucket writes a second that are not the log's | 950 | 1,260 at the end | about 1,400 at the end, scaled up |
| bucket traffic for each commit | 10 KB | 15 KB written, 15 read | 15 KB written, 14 read |
| CPU a request, µs | 320 | 518 | 546 |

A commit to a large database may have to fetch a page first. Checkpoints also take more of the bucket's writes, which leaves fewer for the log.
