# Checking format 4

Format 4 became the default with history, shared forks and archives. The check of the promises outlasted no retention, named no state by its time, started no node on a backup,
and ended before deleted layers were collected. A model that wrote none of the product added [`past.py`](../tests/promises/README.md#history-forks-deletion-and-backups) for those, ran the older checks in the new format, and read the changes to tests.

## How a state is judged

The older client of history sends one request at a time, so no restore ever met a write. Here each write reads the id of the write before it and leaves its own.
The writes then form a tree, from which the judge computes every row of any state. A restore or a fork is right if the next write's parent is the state that it named.
A time can name any commit that was in flight within 10 ms of it.

## Runs

Each row is one run. *Starved* is 20 shared cores with a load average of 60 to 260. No run had a lost write, or a stale or wrong answer.

| build | what | cores | result |
|---|---|---|---|
| `74782726` | the whole audit, seed 101: 58,418 writes, databases of up to 64 MB | starved | all 32 checks held. The longest failover took 9.6 s |
| `74782726` | the short audits of gray failures, hostile input, shares and greed | starved | passed |
| `6b23fa79` | `check.py --more-faults`, seed 102: 133,352 writes, 36 faults | 10 | all 85 held. The longest wait was 12.1 s |
| `6b23fa79` | `past.py` with no crowd of sleepers, seed 202: 35,440 writes, 105 restores, 258 forks, 854 exports, 26 faults | starved | **one of 225 `export --bucket` gave up,** in a stall of 23 s. The last layer went 66 s after the last deletion |
| `6b23fa79` | the same with `--older d96828e8`, seed 203: 33,397 writes, 98 restores, 228 forks, 688 exports, 32 faults | starved | held, but the bucket's emptying was not judged: the checker did not retry a listing |
| `d2c3ce81` | `past.py`, seed 204: 39,161 writes, 386 restores, 870 forks, 2,508 exports, 28 faults | starved | all nine checks held, and caught their lies. The last layer went after 58 s. Only two archives were there as the faults ended |
| `d2c3ce81` | the whole audit, seed 102: 57,736 writes | starved | all 32 held. The longest failover took 8.3 s |

Three runs were void. One had its binary replaced under it, one shared its record with another, and one expected a txid from a build that gives none.
The first times that the clients named were those of acknowledgements, within the judge's 10 ms. An export one write behind would have passed, which showed when no such lie could be made.
So seeds 202 and 203 check times only to within a write.

**Not covered:** wrong clocks, nodes with different retentions, and whether a deleted database's bytes can be decrypted. The simulator has those.

## Whole workloads

One run each, on a quiet machine of 32 cores, with the data in memory. The last build is a guided release build, and the others have the `quick` profile. **Bold** misses a mark.

| build | workload; cores | result |
|---|---|---|
| `74782726` | `restart`, `brownout`, `many-nodes`; 32 each | Longest waits of 12.5, 19.7 and 4.2 s. The first two take 15 and 22.5 cores to recover, which probably explains their failures on fewer |
| `74782726` | `stalls-cut`; 2. `wake`; 4 | 11.9 s. Wakes of 301 and 614 ms |
| `74782726` | `too-many`; 13 | **p99 29.8 s, and 37 unanswered.** `d96828e8` beside it had 565 ms, and `6b23fa79` in format 3 had 584 |
| `6b23fa79` | `compact`; 10 | 116 and 186 ms; **5,184 MiB; $0.271** |
| `6b23fa79` | `cold-start` for 50 s, at 350 writes and 550 reads a second; 10 | **1,258 violations of P5** |
| `6b23fa79` | `large-nodes`; 32, which waited 914 s for their host | **Fell behind, with 279,473 unanswered** |
| `c29786cb` | `large-nodes`; 32 | **p99 218; $0.392.** At a constant load its nodes went from 12.3 cores to 20 |
| `38b9d327` | `large-nodes`, seed 91; 32 | Every mark met: 116 and 188 ms; $0.197; 7.9 cores, and then 8.3 |
| `38b9d327` | `zone-loss`; 22. `hot-kill` and `freeze`; 10 | Longest waits of 6.5, 5.5 and **4.55** s |

A virtual machine's memory must all be touched first. With 96 GB of 128 touched, its CPUs waited 914 s in `large-nodes`, and with all of it 3 s, though that was also another machine.

## Tests that had been changed

| test | verdict |
|---|---|
| Scenarios of garbage and of forks that ran only with no history | Weaker, since none ran as users do. They now run with a history too. |
| Scenarios of kept replies under a quota, likewise | Weaker: by reading, history kept such replies for the retention. Large replies are now left out of it. Three run with the default retention and seven with 60 s; the one in `memory.rs` still has none. |
| Four tests of what an HTTP/2 connection is charged | Three have successors as strict. That of reset streams was weaker: its successors bound the ledger, and not what the library really holds. |
| `a_layer_in_parts…`, which waited for the successor's layer | Weaker, since it no longer killed a successor that was borrowing. |
| Two scenarios of forks that are copied, which moved to format 3 | Weaker, since a restore and a fork of an earlier state still upload in format 4. |
| Bounds that leave out a record's padding; 64 shards as one listing; `history_is_gone` with expired archives; the crowding in `checkpoints_on_a_crowded_node…` | As strict. |

## Whole workloads at `87760e33`

Guided release builds on an AMD EPYC of 32 cores. `peak` had the machine alone. The others ran side by side, and the host was busy during the overloads. [The manual](figures-of-formats-3-to-5.md#the-latest-runs) has most figures.

| `steady`, shortened, on 8 cores, seeds 101 to 103 | `87760e33` | `d96828e8` |
|---|---|---|
| commit p50, ms | 131.8; 129.9; 129.7 | 137.9 |
| commit p99 | 244; 242; 240 | 289 |
| CPU for a request, µs | 464; 371; 361 | 581 |

Our time limits ended the old build's other two runs, the runs with routed clients and the ceilings on five cores. So the only pair gives 0.80 of the CPU. One database carried 8,432 commits a second, against 4,750.
`check.py --more-faults` held through 35 faults and 132,040 writes. `past.py` found [history_begins_late](bugs/history_begins_late.md).
