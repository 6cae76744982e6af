# Packs are written side by side, and merged beside the watermark

**Problem.** `large-nodes` collapsed at 70% of its load with half of the cores idle. One loop cut the log, merged, wrote, published and waited, in turn. Two things followed.

1. A commit stayed in the tail for two whole turns of that loop, and the tail held 64 MB.
2. A log could have twelve packs. One that must hold a gigabyte has twelve of 48 MB very soon, and from then on every roll rewrote the newest, which grew without bound. The watermark waited for that.

A slice showed it: one node with 10,400 commits a second on 17,000 databases of 200 KB, and the memory, cache and bucket of a node of `large-nodes`.
`e40cab26` followed the load up to 9,500 commits a second, and then fell to 3,400, while it wrote 52 KB for each.

## The pipeline

Cutting, naming and confirming are three stages that do not wait for each other ([docs/internals/design.md](../docs/internals/design.md#packs)). The lease is still renewed at most once a second, since some stores allow no more,
and each renewal takes all that has been named by then.

| option | a commit stays in the tail, at 32 MB/s, on paper | |
|---|---|---|
| One cut for each renewal, written as slices side by side | 2.2 s; 1.8 s if the cut is timed to land just before the renewal | A renewal that somebody else hastens takes the slot, and the roll waits a second more. |
| **A cut for each 12 MB, named as it lands** | 2.0 s | Needs no timing. |
| No limit on the tail | | A seal's time has no bound. |
| Naming segments as packs, so that nothing is rewritten | | A pack's key and label are its own in format 3, a segment holds each commit several times, and a successor would read 50 indexes for each second of log. |

A stalled pack stops the watermark, and the store's second copy of 12 MB comes after 4.7 s, since it allows for a link of 4 MB/s. A later pack that has landed proves that the link is not that slow.
So a pack is sent again when one that was cut 0.7 s later has landed. A quiet log has no later pack, and no need of haste.

## Which packs to merge

A commit is needed until its database is checkpointed, which is seconds for a busy one and minutes for most. So a pack decays, and age says little of what a merge costs.
The old rule merged by age, as a binary counter does. The new one waits until there are too many, and takes the emptiest: as many as give the fewest bytes for each pack saved.

A model in Python compared them: bursts of three commits of 3 KB over databases by Zipf 0.6, the largest debts checkpointed beyond a target, and a sleep after 60 s.
Each cell has the times that a byte is written to packs, and the mean number of objects that a successor reads.

| packs allowed | 10 commits/s, 9 MB needed | 500, 90 MB | 2,500, 110 MB | 10,400, 1 GB |
|---|---|---|---|---|
| the old rule: by age, twelve | 4.4; 4 | 2.4; 15 | 2.5; 24 | **60**; 53 |
| 10, or one for each 16 MB | 3.8; 8 | 2.3; 9 | 1.4; 9 | 2.3; 63 |
| 10, or one for each 8 MB | 3.8; 8 | 1.9; 10 | 1.1; 12 | 1.2; 123 |
| 8, and one for each 16 MB | 4.7; 6 | 1.8; 10 | 1.1; 12 | 1.7; 70 |
| **8, and one for each 12 MB** | 4.9; 6 | 1.7; 11 | 1.0; 14 | 1.4; 90 |

The last column has rolls of 16 MB. With 8 MB the chosen rule gives 1.7.
If nothing is ever checkpointed, a byte is written once with rolls of 12 MB, 1.8 times with 4 MB, 3 times with 1 MB and 7 times with 100 KB, which is 33 KB a second.

**What it costs.** A merge is a write and a deletion of its own, where it used to ride in a roll: one for every five to ten rolls. A quiet log has six packs where it had four.
The cache of indexes held 512 packs, which six busy logs would now overflow, so it is limited by runs.

**No hard limit on the number of packs.** If the bucket takes rolls and swallows merges, packs pile up, one for each roll that still has a needed commit. Stopping the watermark for that would bring back the first problem.
Such writes are overdue, so the node hands over if a peer does better.

## The tail

A tail of 64 MB is two seconds of 32 MB/s, with nothing to spare. **We first let every commit use a longer one** on a fast link, and two tests objected, both rightly.
A flood of large commits put more than 64 MB in front of a seal, and a tenant that filled the tail with small commits shut out the larger ones of others sooner.
So only commits of up to 32 KB go past 64 MB, to what one transfer moves in 3 s. Below 21 MB/s nothing has changed.

A busy log's tail is shorter than it was, as it is cut every 12 MB, and a sealer writes it as packs of 16 MB side by side.

## Measured

**`large-nodes`,** with `--stored agents=46000 --warmup-s 55 --duration-s 65`, its data in memory, and the `quick` profile. Three runs each, alternately, on a quiet machine of 32 cores, with the workload's seed.
`2e74ef2b` also has the new reads, page loading and overload window. No run had a violation.

| | `e40cab26` | `2e74ef2b` | mark |
|---|---|---|---|
| commits a second | 830 to 2,058, and about a million requests unanswered | 21,029 to 21,043, all answered | 20,500 |
| commit p50; p99, ms | no answer | **152 to 154; 321 to 324** | 125; 210 |
| KB written for a commit | 151 to 373 | 13.7 | |
| dollars for a million commits | 0.53 to 3.49 | 0.132 | 0.25 |
| the nodes' cores | 18 | 12 | |

It carries its load and misses both marks on the wait. Reads take 8 ms and every group of plain commits has about the same p99, so we suspect the log's copies, whose allowance a busy log uses up. That was not tested.
A run this short has only just begun to checkpoint.

**This change by itself,** in its first form, on `e40cab26`. The machine was busy, and each run had cores of its own.

| | before | after |
|---|---|---|
| the slice, one run each, on 12 cores before and 8 after | 3,365 commits a second; 52 KB each | 10,463; 12.5 KB; p99 434 ms, with the request threads up to 97% busy |
| killing a node of three that takes 1,500 commits of 6 KB a second, two seeds: the longest wait | 5.7, 4.9 s | 3.7, 3.1 s |
| the same, first seed: reading and packing the tail | 1.14 s | 0.58 s |

**As merged** (`25b0e792`, which also has the new reads), against `e40cab26`, on four cores:

| | before | after |
|---|---|---|
| a quarter of `steady` for 200 s, one run each, side by side: KB written for a commit (mark 14) | 15.2 | 13.95 |
| the same: writes and deletions of packs a second | 0.70 | 0.82 |
| the same: commit p99; p999; longest wait, ms | 318; 526; 1,380 | 326; 854; 6,549 |
| half of `hot-kill`'s fleet with all of its hot load, three seeds: the longest wait | 14.9, 13.1, 33.5 s | 13.7, 13.6, 31.7 s |

The waits of over 3 s in `steady` were of a few databases in one moment, and the tail never passed 5 MB. We did not trace them. Both builds broke P5 in the third seed of `hot-kill`, for its two hot databases.

**Left open.** A node that inherits a whole log reads its packs in blocks of 512 KB, in the order of its claims, through the small cache of blocks. In half of `cold-start`, before this change, that took 1,200 to 2,200 reads for 1,500 databases,
probably because the cache thrashes. More packs may make it worse. It should read each piece once, and hand out its runs.

## Races

[The model of rolls](../testing/model/src/rolls.rs) has rolls and a merge that land in any order, renewals in doubt, and a freeze at any step. The simulator draws the size of a roll from 10 KB up, and the number of packs from two,
or its seeds would seldom merge or overtake. `a-late-roll-is-passed` and `a-merge-counts-at-once` are the deliberate breaks, and `scenarios/packs.rs` has the stories.
