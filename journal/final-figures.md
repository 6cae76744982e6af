# The final figures

The main job had not been timed since wills, timers and the feed came, and several overloads not since tickets. [docs/performance.md](../docs/performance.md) gives the worst of these runs.
**The main job's p99 is 9 to 18% lower than at `aa27ec44`, and on `steady` no lower than in the first version. Three overloads are much worse.** No run lost a write or gave a wrong answer.

All ran on virtual machines that did nothing else: 32 cores of AMD EPYC and 128 GiB, touched beforehand, with the data in `/dev/shm`. Settings were the defaults.
Each cell has three seeds, in order. Times are in ms unless a row says otherwise.

## The main job, and a zone's loss

`aa27ec44` and `d553fb23` alternated, on seeds 401 to 403. Both were `quick` builds, driven by the newer lab, with the older as `--seeder` for its own nodes. The first command ran beside the other two.

    taskset -c 0-5  roost-lab run workloads/steady.toml --stored agents=6600 --warmup-s 100 --duration-s 130
    taskset -c 6-31 roost-lab run large.toml --warmup-s 25 --duration-s 35
    taskset -c 6-31 roost-lab run workloads/zone-loss.toml --warmup-s 45 --duration-s 45

`large.toml` is `large-nodes` with 11,700 stored agents, 8,000 active and 60 wakes a second. No run had a violation, an unanswered request or a healthy takeover.
The host kept the cores waiting for 3, 129 and 44 s in all in the old build's runs, and for 3, 3 and 17 in the new one's. So the old build's CPU on `large.toml` is probably overstated.

| `steady` | `aa27ec44` | `d553fb23` |
|---|---|---|
| commit p50 | 134.2, 134.2, 134.1 | 134.2, 134.6, 135.4 |
| commit p99 (mark 300) | 341, 340, 345 | **310, 312, 314** |
| commit p99.9 (410) | 440, 443, 454 | 406, 409.7, **420** |
| read p50 | 134, 133, 135 | 114, 115, 116 |
| read p99 (180) | 237, 236, 245 | **195, 195, 197** |
| wake p50 | 333, 332, 332 | 339, 341, 339 |
| wake p99 | 630, 629, 647 | 665, 624, 636 |
| creation p50 | 368, 369, 372 | 370, 348, 354 |
| µs a request | 461, 455, 438 | 456, 495, 480 |
| dollars for a million commits | 0.346, 0.348, 0.347 | 0.386, 0.389, 0.387 |
| KB written for a commit | 12.4, 12.3, 12.6 | 13.5, 13.6, 13.6 |
| the bucket's writes a second | 133, 133, 133 | 139, 140, 140 |
| its reads | 98, 100, 105 | 231, 234, 234 |

| `large.toml` | `aa27ec44` | `d553fb23` |
|---|---|---|
| commit p50 | 109.5, 111.1, 108.9 | 103.5, 102.6, 103.8 |
| commit p99 (210) | 253, 259, 253 | 209.2, 208.8, **210.2** |
| commit p99.9 | 372, 379, 379 | 339, 342, 345 |
| read p50 | 108, 110, 108 | 82, 82, 82 |
| read p99 | 154, 155, 152 | 122, 121, 123 |
| wake p50 | 305, 308, 305 | 305, 307, 310 |
| wake p99 | 625, 593, 586 | 585, 603, 626 |
| creation p50 | 351, 350, 347 | 328, 333, 331 |
| µs a request | 319, 357, 348 | 327, 309, 332 |
| dollars for a million commits | 0.116, 0.115, 0.117 | 0.147, 0.147, 0.147 |

| `zone-loss` | `aa27ec44` | `d553fb23` |
|---|---|---|
| longest wait, s | 6.8, 6.2, 6.0 | 6.8, 7.1, 6.6 |
| the others' commit p99, s | 3.1, 3.1, 3.1 | 3.2, 3.2, 3.1 |
| wake p99, s | 3.6, 3.5, 3.5 | 4.2, 5.1, 4.3 |
| µs a request | 412, 405, 386 | 431, 459, 448 |

So wills do not shorten a zone's loss, and its wakes are slower. The bill rose by 12% on `steady` and by 27% on `large.toml`, where 15% was allowed. The same $0.03 would be 16% of a whole `large-nodes`.

## The 86 violations

[One run of `zone-loss`](wills.md#measured), on a starved host, had 86 violations whose kind was not kept. We ran its seed, 31, three times on `a404f58d`, for 45 + 42 s on 13 cores.
About every 2 s a script stopped all of the lab's processes, or up to three of them, for 0.6 s on average and at most 4.

The runs had 772, 920 and 3,055 violations, and **all were `SlowFailover`,** with longest waits of 28, 50 and 45 s. Every request was answered. Three more at 0.15 of the load, on `d553fb23` with seeds 31 to 33, had none.
So starving is enough to give late answers, and gave nothing else. That does not prove what the 86 were. The lab's last line already counts violations by rule; the earlier script had dropped it.

## Faults and overloads

`aa27ec44` and `a404f58d` alternated, as `quick` builds, on seeds 411 to 413. Four lanes ran side by side, each in the order of its rows.

| lane | cores |
|---|---|
| `busy-kill`, `busy-stall`, `wake-herd` | one for each node, and three for the lab. The first two had 0.9 of their files' rates, fitted once to 70% of the new build's CPU |
| `stall-busy`, `overload-many` | two for all nodes, and two for the lab |
| `spike`, and `neighbours` for 30 + 45 s | eight for all |
| `real-sizes` at 8,000 commits a second, for 30 + 25 s | five for the node, and eight for the lab |

**Two things were uneven.** The starved `zone-loss` above ran only in the new build's turns, on the last lane's cores, from about the 95th second. So it shared memory and caches with `busy-stall`, `wake-herd`, `overload-many` and `neighbours`, but not with the faults of `busy-kill`, `stall-busy` and `spike`.
And the host kept the cores waiting for 3, 30 and 0 s in the old build's runs, and 202, 17 and 1 in the new one's. The third pair is the cleanest.

| | | `aa27ec44` | `a404f58d` |
|---|---|---|---|
| `busy-kill` | longest wait, s (mark 10) | 10.8, 51.2, 7.4 | **18.1, 32.0,** 7.8 |
| | violations, all `SlowFailover` | 0, 112, 0 | 0, **33**, 0 |
| | the nodes' cores | 2.9, 3.5, 2.7 | 3.4, 3.6, 3.2 |
| `busy-stall` | longest wait, s (15) | 51.3, 5 unanswered, 41.2 | **23.6, 22.5, 15.8** |
| `wake-herd` | the agents' commit p99, s (1) | 15.5, none, 15.6 | **1.31, 1.02, 1.12** |
| | the transactions' (1) | 18.4, none, 18.4 | **1.66, 1.26, 1.29** |
| | longest wait, s | 26.0, none, 26.4 | 23.6, 19.2, 21.3 |
| `stall-busy` | commits a second, of 1,250 | 1,253; 1,167; 1,256 | **812; 734; 1,109** |
| | recovery, s (20) | 11, 30, 8 | 0, no figure, **never** |
| | unanswered | 0; 1; 0 | **5; 1,596;** 0 |
| `overload-many` | commits a second in the spike | 1,966; 1,850; 2,595 | **932; 1,300; 1,172** |
| | recovery, s (85) | 18, 49, 32 | **never,** 83, 83 |
| | unanswered | 0; 13,136; 1 | **69,599; 20,157; 36,386** |
| `spike` | commits a second in the spike, of 9,600 | 9,284; 8,371; 9,474 | **624; 355; 642** |
| | recovery, s | 17, 0, 0 | **72, 62, 43** |
| | unanswered | 0; 6,856; 0 | **26,555; 14,444;** 0 |
| `neighbours` | commit p99 (400) | 288, 315, 258 | **453,** 316, 293 |
| | wake p99 (1,200) | 1,478; 1,270; 1,196 | **1,274; 1,442; 1,352** |
| `real-sizes` | µs a request | 285, 334, 259 | 379, 341, 285 |
| | commit p99 | 158, 173, 159 | **2,394,** 166, 168 |

No healthy node was sealed. In the old build's second `wake-herd` the test bucket refused the lab's connection, so there is no report, and we do not know why.
A recovery of 0 in `stall-busy`, beside a third of its commits missing, is not to be trusted. We did not look into it.

**`spike`, `overload-many` and `stall-busy` are regressions,** in every pair. The cause was not looked for. [Tickets](tickets.md) are the suspect, since they replaced the lanes and were never timed on these three.
In `spike` the old nodes went on committing at nearly the offered rate. Our guess is that cheap commits then passed the dear scans, and now wait in the same line.
Tickets do what they were built for in `busy-stall` and `wake-herd`. In the cleanest pair a request costs 10% more CPU than at `aa27ec44`, where the aim was 40% less.

## The first version

`9353c57` and `719e1ae3`, both `--release` without debug information, on seeds 421 to 423. They ran **side by side, not in turn,** on ten cores each, which they swapped after each seed. Each had its own lab.
The workload was `steady` with 5,400 stored agents, for 100 + 75 s. No run had a violation or an unanswered request, and the host kept the cores waiting for at most 3 s.

| | `9353c57` | `719e1ae3` |
|---|---|---|
| commit p50 | 135.5, 135.5, 134.0 | 134.4, 135.1, 132.9 |
| commit p99 | 308, 316, 301 | 311, 314, 310 |
| commit p99.9 | 528, 546, 544 | 408, 415, 409 |
| read p50 | 4.7, 4.1, 4.4 | 116, 117, 114 |
| read p99 | 236, 251, 245 | 197, 201, 194 |
| wake p50 | 411, 413, 406 | 343, 340, 337 |
| wake p99 | 739, 744, 827 | 609, 635, 603 |
| creation p50 | 376, 404, 393 | 359, 372, 361 |
| µs a request | 534, 454, 494 | 494, 417, 457 |
| dollars for a million commits | 0.364, 0.364, 0.364 | 0.385, 0.381, 0.382 |

All that the log has gained at p99 has gone to [reads that trust no clock](witnessed-reads.md), for which a transaction waits a second time. `--quick-reads` was not run today.

## The guided build

`real-sizes` at 8,000 commits a second, for 30 + 40 s, with the node on five cores. The two builds of `719e1ae3` took turns beside the runs above. The plain one had no profile for Rust or SQLite.
In the guided one, `roost-node` and `roost` [have none either](guided-builds.md#a-crash-of-the-compiler), and its training was an hour's commits old. The training sends the lab's own statements, which flatters it.

| | plain | guided |
|---|---|---|
| µs a request | 307, 265, 282 | 255, 217, 249, or 17, 18 and 12% less |
| commit p99 | 164, 163, 159 | 159, 159, 157 |

## Not run

The whole of any workload of the main job, `overload-small`, `overload-all`, and the failovers other than those above.
