# Checking the faster paths

Reads that pass over commits or make no claim, packs side by side, the log's pace, whole-layer loads, key tables, lanes and the shorter takeover all arrived together.
A model that wrote none of them read their changes for safety, and then held records of real fleets under faults against the promises.
The machine had 32 cores and was shared, so waits are rough. Each row is one run, and none was run again.

## The check could not see the new paths

Every read of a ledger in `tests/promises` asked for `roost_epoch()`, and so woke its database. No reply was large enough for a key table, and every node was of one build.
So the load gained *loners*, which mostly read with no need of an owner, *talkers*, which repeat writes with replies of 40 KB, and `--older`.

Then the read rule's three deliberate breaks were switched on in a private build of `e7d7ccd8`, a draft of `2ad8b384`.

| break | simulator | `check.py`, on real nodes |
|---|---|---|
| reads pass over durable commits | 21 of 24 seeds | 8,696 stale replies in 50 s |
| a glance trusts a seal | 5 of 24 seeds | missed by eight readers of the busy ledgers, since a writer always shares the wake; 8 stale replies in 130 s with 24 loners |
| a look passes over its commit | none of 152 seeds. `92ab6616` added a fault for it, and its author reports seed 56 | not tried: passing ends after a second, and a 504 takes twenty |

## Runs

| commit | what | result |
|---|---|---|
| `07da539d` | `check.py --older` with `d96828e8`, seed 101: 60,230 writes, 34 faults | `the_last_order_stands` and `stalls_seal_nobody` **broken**: see below. The rest held |
| `24180f1a` | the same, seed 105: 70,776 writes, 31 faults | all 78 held, and both builds verified the bucket |
| `2da61881` | `check.py`, seed 106 | all 78 held, with 65,408 writes and 21 faults, on busy cores |
| `2da61881` | with `--older`, seed 107: 69,564 writes, 32 faults | all 78 held, and both builds verified the bucket |
| `07da539d`, `ad758021` | simulator, 150 seeds from 7,100,000; 600 and 100 lasting from 7,300,000 | none failed |
| `2da61881` | simulator, 1,000 seeds and 200 lasting from 7,400,000 | none failed |

The lab's workloads were cut to about 800 databases, all of 1 to 50 MB, on four nodes (`partitions`: five), with a fifth to a half of their rates and shorter times. `stalls-cut` ran as it is.
No run had a violation, an unanswered request or a healthy takeover. These are the longest waits, in seconds. The marks are for the whole workloads.

| | `power-cut` | `hot-kill` | `freeze` | `deploy` | `partitions` | `stalls-cut` |
|---|---|---|---|---|---|---|
| `ad758021`, seed 202, on busy cores | 3.8 | 7.1 | 8.9 | 2.1 | 13.6 | 11.5 |
| `2da61881`, seed 203, on four quiet cores but for `partitions` | 3.6 | 7.3 | 3.8 | 1.6 | 15.1 | 11.8 |
| mark | 4 | 7 | 4, for databases of 48 KB | 2 | 30 | |

`steady`, shortened, ran on eight quiet cores with its data in memory, and had no violation. Times are in ms.

| | commit p50; p99; p99.9 | read p99 | wake p50; p99 | creation p50 | KB a commit | $ a million |
|---|---|---|---|---|---|---|
| `ad758021` | 137; 255; 364 | 35 | 382; 660 | 377 | 13.1 | 0.337 |
| `2da61881` | 136; 247; 358 | 13 | 369; 665 | 377 | 13.1 | 0.338 |
| mark | 135; 255; 380 | 60 | 370; 700 | 370 | 14 | 0.35 |

## Found

- **An operator's key changed between builds.** A key gained a second line for converted fleets, and the rules hashed both lines. So across a deploy a late copy of an order applied again, and undid a suspension. Mended in `d93097ee`.
- **A node that was cut off sealed a sound one,** in seed 101. It was of the older build, and had joined 11 s before. The bucket was throttled, and the other three nodes were draining or rejoining, so it probably counted a fleet of about two. Nothing was lost. The cause is not proved.
- **A ninth database under a quota of eight,** in the simulator's `tenants.rs`. A trace showed a raise for a growing database, which is held to no limit on databases, arriving after that database's deletion. `ac6d6c78` mends it. Only that scenario's luck tests it.
- **A read with no claim does not settle the deletion of a damaged sleeper,** whose swap needs no claim. It was found by reading, and is among the known gaps.

[The lost TEMP table](bugs/temp_lost_near_a_move.md) did not come back in 7,633 cases.

## Tests that had been changed

Most are as strict as they were, or stricter. Two were tightened: the killed conversion could skip its kill, and the stock client's rebuild of a table had lost its twenty rounds. These ask for less, because the product does less:

| test | what it no longer asks |
|---|---|
| `window.rs` | After a stall, 496 of 1,000 calls go in the first round trip, where all did. A burst of long waits for 400 ms may now hold newcomers back. Silence no longer lets a crowd through, which is meant. |
| `scale.rs` | The bound on reads of terms after deaths is an expected failure. |
| `memory.rs` | Nine tests turn key tables off, so they cover quotas and older layers, and no longer the default. |

Adding a fault or a setting to the simulator's plans changes what every seed plays, so a seed that once failed does not guard its bug.
