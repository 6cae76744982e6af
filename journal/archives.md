# Archives: history that expires with no visit

## The problem

[History](history.md#what-it-costs-the-main-job) cost a sleeper a third swap, by a visitor, and a second copy of each commit in memory. Over a longer run than that entry's, upkeep with a retention of 120 s was 30% above that with none, where 15% is allowed.

All figures are of one node of `steady`, with a quarter of its load and budget, on databases of 1 to 4 MB and the `cloud` bucket. The bucket allowed 7.5 writes a second more than the node was told, for the lab's own.
Three to five such fleets shared four quiet cores. Each column is one run. Those before are of `d5c6f027` in format 4, timed for 300 s after 250 (a day: 400 after 150), with seed 1. Those after were timed for 330 s after 250, with seed 2,
and also have [the other savings](upkeep-over-a-whole-run.md).

| retention | before: none | 120 s | a day | after: none | 120 s | a day |
|---|---|---|---|---|---|---|
| upkeep, writes a second | 13.4 | **17.4** | 13.2 | 12.5 | **13.0** | 12.3 |
| of those, records; layers; archives | 10.1; 1.05 | 13.1; 1.50 | 9.8; 1.08 | 9.3; 1.08; 0.03 | 9.5; 0.94; 0.24 | 9.3; 0.77; 0.09 |
| commit p50; p99, ms | 135; 247 | 141; **270** | 136; 253 | 134; 250 | 135; **246** | 133; 246 |
| the node's memory, MiB | 912 | 1,109 | 1,119 | 883 | 895 | 911 |

One node's p99 over five minutes is good to about 7 ms: another run with 120 s and archives, seed 1, had 260, and 14.1 writes a second before sleeps lost their copies.

## Options

| | |
|---|---|
| Put visits off for hours | It moves the writes past the end of a run, and saves none |
| Encrypt a record's history under a key for each hour, and delete that key | No visit and no new object. But the bytes stay for ever, and every wake reads and writes them |
| Keep the log's packs as the history | No byte is written again. But a wake's commits are in some thirty packs, which could then never be merged |
| A shared object that each release waits for | A database is closed while it is released, and a batch takes ten seconds to gather |
| **A shared object that is written ahead of the releases** | Built. Nothing waits for it, so a drain and a failover are as they were |

The memory had a simpler cause. The history kept each commit as it was before encryption. It now keeps the log's own record, and decrypts that at the checkpoint.

## What needed care

- **Rule 6** forbids deleting what a record names, and these records are never swapped. So the fleet has one *cutoff*, whose swap voids the references. A reader needs it anyway: from the bucket alone it knows no retention, and could not tell a lost archive from an expired one.
- **A span can end long after its last run.** A restore a day later closes it then, and its last state must stay for another day. So an archive's key has the latest end that it allows, and a later commit or replacement first begins a new span. A successor's replay knows no retention, but can read that from the reference.
- **One node with a short `--retain`** would have expired the whole fleet's history in one swap. So an archive must be due by its writer's retention too.
- **Only runs go in, never manifests.** Expiry reads a manifest to find a span's layers, and would have found it gone.
- **A span that ended long ago is left out,** or its rows would stay for nearly three retentions.
- **At first an archive was dropped if its database committed again.** That would not do for [a node that is short of memory](#too-many-databases), so later commits are now added to the archived history.

## Too many databases

`too-many` collapsed in format 4 only: 85 KB written for a commit, and a p99 of 30 s. Its databases are checkpointed or put to sleep after nearly every commit, and each time their records, which are in memory, grew by their history.
So a node that is pressed for memory archives any database's history. A quarter of the workload, with the whole budget, then had a p99 of 560 ms and wrote 52 KB, but four times its 978 upkeep writes a second would pass the bucket's limit.
The smallest such run was then lowered from 24 KB to 4, and the twelve busiest databases are no longer put to sleep in order to move them. With both, `tests/repro/too_many_small.py` held twice of twice, with 211 and 331 ms. The whole workload has not been run since.

## What it costs

- A deleted database's part of an archive has no key, but its bytes stay for up to 1.25 retentions. So a history of over 2 MB is not archived, nor are fewer than 16 databases: a quiet fleet has no archives at all.
- A sleeper whose history has an object of its own, or keeps a layer that has been merged away, is still visited.
- `roost history` may name an expired state as the oldest until that visit, if the span's manifest has left the record.

## A retained day

Of the 12.4 KB that a commit writes, archives take 1.8, and runs behind layers about 0.2. A sixteenth of `soak` with a retention of 120 s levels off once its first sleepers' history has expired. It ended with 1.17 bytes for each live byte.

| seconds | 60 | 120 | 180 | 240 | 300 | 360 | 420 | 480 | 540 | 600 |
|---|---|---|---|---|---|---|---|---|---|---|
| MB of the bucket's files | 187 | 258 | 345 | 439 | 524 | 559 | 607 | 586 | 609 | 615 |
