# Runs of earlier builds

All are of builds before `d96828e8`. [The manual](../docs/performance.md) has the method, and the current figures.

## The workloads

These are all the runs of `1e251f9`, one for each row unless it says otherwise. `soak` is of `d02777d`, built with the `quick` profile, which lacks one change to checkpoints.
[Some rows](#after-a-change-to-sweeps) were run again on `a114e40`.
The marks in brackets are those of the time. The files of `peak`, `deploy`, `wake` and `zone` now hold tighter ones as goals, and `dense` has none on CPU.

| workload | cores | measured (mark) | |
|---|---|---|---|
| `peak` | 32 | 40,343 commits/s (39,500); commit p50 134 ms (200), **p99 247** (450), p99.9 364 (1,000), worst group's p99 302 (700); read p50 4.5 (10), p99 172 (450); wake p99 712 (1,500); 2,627 bucket writes/s, none throttled; $0.327 a million commits (0.35) | met |
| `peak` | 80 machines | 40,343 commits/s; commit p50 140 ms, **p99 256**, p99.9 398, worst group's p99 320; read p50 4.8, p99 181; wake p99 733; $0.327 | met |
| `peak-kill` | 32 | longest moved wait 3.75 s (7); bystanders' p99 259 ms (500); all commits' **p99 270** | met |
| `dense` | 32 | 40,344 commits/s (39,500); commit p50 129 ms (140), p99 231 (250); wake p99 701 (1,500); largest node 1,977 MB (2,500); **247 µs of CPU a request (200)** | **CPU missed** |
| `zone` | 32 | longest moved wait 3.0 s (20) | met |
| `brownout` | 32 | longest wait 19.5 s (22); 10,027 commits/s (9,900) | met |
| `storm`, three seeds | 8 | longest moved wait 7.7, 8.5 and 10.4 s (14); bystanders' p99 624 to 714 ms (1,200) | met |
| `freeze`, two seeds | 8 | longest moved wait 4.5 and 4.9 s (9); bystanders' p99 176 and 178 ms (500) | met |
| `deploy`, three seeds | 8 | longest wait 1.8 to 1.9 s (4) | met |
| `partitions`, five seeds | 8 | longest wait 12.6 to 15.2 s (30) | met |
| `wake` | 8 | wake p50 373 ms (550), p99 719 (1,500). Under 2 MB: 371 and 698; over 20 MB: 453 and 887 | met |
| `soak` | 8 | commit p99 175 ms (200); wake p99 680 (700); longest moved wait 1.8 s (3); largest node 1,046 MB (1,200) | met |
| `smoke` | 8 | 164 commits/s (100) | met |

Machines of one size differ in speed by more than half, and these were among the faster. On a slower one `dense` cost 330 µs (`be8a0d8`, three runs of 20 s). On too few cores, `brownout` at a fifth has waited 23.3 s.

![Commit waits during peak and peak-kill, and the bucket's writes](peak.png)

The slowest thousandth of `peak`'s commits are mostly the first commits of new databases, which take three round trips ([journal/slowest-commits.md](slowest-commits.md)).

### After a change to sweeps

On `a114e40`, built with `quick`, one run each on 8 cores, every mark was met again: `storm` 10.0 s, `freeze` 4.7 s, `deploy` 1.9 s, `partitions` 12.1 s, `wake` 377 and 733 ms, and `smoke`.
500 random faults and 202,000 seeds of the simulator broke nothing. `peak-kill` was run on `a22f83d`, on 32 cores with a new seed: longest moved wait 3.3 s, bystanders' p99 253 ms, all commits' p99 263.
`peak`, `dense`, `zone`, `brownout`, `soak` and the 80 machines were not repeated.

### After the work on gray failures

`peak`, `peak-kill`, `zone`, `wake`, `soak` and the 80 machines were not repeated. All but `dense` were built with `quick`, and ran on 4 or 8 cores.

| | commit | measured (mark) | |
|---|---|---|---|
| `dense`, one run on 32 cores | `8c99428` | commit p50 130 ms (140), p99 243 (250); largest node 2,404 MB (2,500); 250 µs a request | met, with less room than before |
| `grey`, three seeds | `fc7d1ae` | longest wait 10.8, 10.9 and 12.6 s (15); no healthy takeover | met |
| `storm`, three seeds | `fc7d1ae` | longest moved wait 8.7, 9.3 and 9.8 s (14 in its file; the goal is now 8) | **goal missed** |
| the simulator | `987902d` | 16,000 seeds, 10,000 of them with a lasting fault | none failed |
| the gray audit | `987902d` | 213 of 214 scenes | [one breaks P5](large-commits.md#a-second-collapse-of-uploads) |
| 100 random faults, ten seeds | `d453456` | no violation | met |
| the same, seeds 700 to 707 | `987902d` | 2, 22 and 2 violations of P5 with seeds 702, 703 and 706, and of no other promise. The longest wait was 46 s. | **missed** |

Those three seeds were then played again, on `987902d` and on `26f9ece`, which lacks the last changes for narrow links. They failed in 4 runs of 8 and in 5 of 12, so the fault is older than those changes.
Every one of the five runs on 4 cores failed, and 4 of the 15 on 8.

The causes were [found later](overlapping-faults.md).

### After the scheduler

Built with `quick`, each run alone on a virtual machine of 8 cores. `8c12a5b` stands for builds within a few commits of it.

| | commit | measured (mark) | |
|---|---|---|---|
| `hot-spot`, two seeds | `8c12a5b` | commit p99 193 and 201 ms (300); longest wait 0.8 s (3) | met |
| `neighbours`, two seeds | `ccf1ad0` | commit p99 296 and 298 ms (400); largest node 2,351 MB (3,072); wake p99 **3,794** and 1,081 ms (1,200); **2 and 6** attempts refused (0) | **missed** |
| `too-many` | `8c12a5b` | 1,089 commits a second (5,100); 3,148 MB (3,072) | **missed** |
| `grey` | `ccf1ad0` | longest wait 6.9 s (15) | met |
| `storm` | `ccf1ad0` | longest moved wait 10.1 s (8) | **missed** |
| `freeze` | `ccf1ad0` | longest moved wait 4.4 s (4) | **missed** |
| 100 random faults, five seeds | `ccf1ad0` | no violation | met |
| the simulator | `ccf1ad0` | 4,500 seeds, 2,000 of them with a lasting fault; all 39 deliberate breaks caught | none failed |

**The main job was slower at `b017ee5`.** These are three alternating runs of 35 + 25 s at full size, on 32 cores:

| | `9353c57` | `b017ee5` |
|---|---|---|
| `peak`: commit p99, ms | collapsed, 273, 276 | **400, 558, 425** |
| `peak`: wake p99, ms | collapsed, 734, 750 | **2,603, 2,672, 2,453** |
| `peak`: µs of CPU a request | collapsed, 403, 413 | 442, 443, 448 |
| `dense`: commit p99, ms | 227, 228, 226 | 233, 238, 251 |
| `dense`: µs of CPU a request; largest node, MB | 329 to 339; about 1,500 | 374 to 387; about 1,950 |

`peak` nearly fills that machine, and the collapse came while it was short of CPU. `99936b3` came later, and brought the wakes' p99 back to 753 ms in an eighth of `peak` with an eighth of the bucket's limits.
That slice never showed the rise in commit p99, and [later runs](figures-of-formats-3-to-5.md#the-latest-runs) at the full size had less of it.

A third run of `neighbours` failed because the machine's scratch space, which held the bucket, filled up. [The CPU's journal](cpu-queue.md) has the runs at three times capacity.

## Eighty machines, and four faults

`tests/faults/machines.toml`: `peak-kill`'s load, with a node on each of 80 virtual machines of 2 cores, the bucket on 12 more and the load on 16. Their traffic goes through tunnels
in user space, which costs more than a real network would. Both runs had no violation in 148,422 databases, and no unanswered request.

| sealed after; longest wait, s | `1e251f9` | `be8a0d8`, on much slower machines |
|---|---|---|
| power cut of the machine with 2,000 full-size databases | 4.4; 5.4 | 4.6; 7.1 |
| a freeze of 15 s | 2.8; 6.8 | 3.1; 6.2 |
| a cut from peers and bucket | 3.7; 6.2 | 3.9; 6.2 |
| power cut of ten | 3.1 to 3.8; 10.9 | 4.5 to 8.1; 16.2, and **50** for a busy database that did not move |
| the other databases' commit p99, ms | 288 | 937 |

Measured from outside, the median machine used 52% of its CPU and 9% of its memory in `peak`, and 53% and 11% after the loss of ten, when the busiest node's used 73%. Those medians take in
the machines of the bucket and the load, and 13 that ran other tests. [journal/real-machines.md](real-machines.md) has all three rounds; the first two failed.

## Against the baseline

[The plain design](baseline.md) (`26a6137`) and `1e251f9`, alternately, three runs each on a quiet 32-core machine: 3,500 commits a second on four nodes, which is about all that the baseline can carry.
All three of the baseline's runs failed in the read-back, after the timed part, when that commit's test bucket failed requests unasked.

| median (range) | baseline | `1e251f9` |
|---|---|---|
| commit p50, ms | 117 (117-117) | 111 (110-112) |
| commit p99 | 577 (577-591) | **182** (175-183) |
| commit p99.9 | 974 (964-987) | 200 (195-210) |
| dollars for a million commits | 4.73 | **0.27** |
| CPU a request, µs | 507 (499-530) | 298 (289-298) |
| read p50, ms | 1.6 | 3.2, which is worse |
| bucket traffic, MB/s | 12 | 43, which is worse |

## Overload, and neighbours

| workload | commit | runs | measured (mark) | |
|---|---|---|---|---|
| `spike`, on 8 cores of a busy machine | `79fc3cf` | 1 | 4,874 requests **unanswered**. A second run, on a quiet machine, answered all | **failed once** |
| `partitions`, `grey` and `deploy`, on 8 cores of a busy machine | `6eb8f3a` | 1 each | longest waits 14.2, 6.8 and 1.7 s | met |
| `neighbours`, on 12 cores | `3bd8955` | 3 | no attempt refused (0); commit p99 284 to 285 ms (400); wake p99 **1,243** in one run (1,200) | **missed once** |
| `too-many`, on 12 cores | `3bd8955` | 3 | all answered; commit p99 602 to 626 ms (1,200); longest wait 1.2 to 1.4 s | met |
| `neighbours` and `too-many`, on 8 cores of a busy machine | `001e154` | 1 each | no violation, and no calm request refused | met |
| `overload-one`, likewise, with a capacity of 354 | `001e154` | 1 | recovery in **78 s** (55) | **missed** |
| `overload-all`, on 4 cores of a busy machine, with a measured capacity of 683 | just before `df0a868` | 1 | goodput **0.73** of capacity (0.8); 332,000 requests **unanswered**; recovery in **86 s** (55) | **missed** |
| `overload-all`, on 8 cores, with a capacity of 1,000 | `3bd8955` | 3 | goodput **0.20 to 0.23** of capacity (0.8); about 655,000 requests **unanswered**; **no recovery** in 90 s (55) | **missed** |
