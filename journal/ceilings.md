# Ceilings

The workloads are in `tests/ceilings`. Each figure is one run with the `cloud` bucket, on nine cores of a virtual machine whose other cores were busy.
The commit is `4aa92e5` unless another is named.

| | carried | not carried | what sets it |
|---|---|---|---|
| commits to one database | 6,000 a second, p99 377 ms | 8,000: 7,500 got through. Of 10,000, 7,100 | One writer's turn at a time, at about 130 µs. |
| commits on one node | 24,000 a second on 3.0 cores, p99 398 ms. At `1e251f9`, 30,000 on 3.6, p99 804 | 30,000 before that commit, with refusals | Checkpoints, below. The p99 passes 300 ms long before, probably because of the 8 MiB of copies in flight. |
| databases awake on one node, each committing every 12 s | 42,000 in 3.1 GB, p99 201 ms | from about 44,000 | Checkpoints again. |
| wakes on one node (`e400167`) | 430 a second | 1,700 | 128 requests in flight, two for each wake: about 530 a second. |
| wakes in a fleet (`906037e` on) | 3,380 claims a second for 15 s ([failover.md](failover.md)) | | The bucket's limit on writes. In the long run each also costs a release, so 1,300 a second. |
| commits in a fleet | 40,000 a second | not tried, for want of cores | On paper: not the bucket's limit on requests, since a busier fleet only fills its segments. Bytes, at about 10 KB a commit with copies and packs; or checkpoints, once there are more than 1,000 a second. |

## Checkpoints set a node's ceiling

An earlier run with 60,000 databases had collapsed at 44,000, and we had blamed other work on the machine. It collapsed there again. Second by second, the node had
cores to spare, and while it refused everything it made 430 to 500 checkpoints a second: 64 at a time, at a round trip each. So the commits that were not checkpointed had reached their limit.

| checkpoints at once | 30,000 commits a second on 10,000 databases | 60,000 databases, brought in over 200 s |
|---|---|---|
| 64 | 78,000 refusals, longest wait 12 s | falls over at about 44,000 |
| 256 | no refusal, p99 424 ms, 2.1 GB | at about 52,000 |
| **256 of databases up to 1 MB on a quick bucket, and otherwise 64** | no refusal, p99 804 ms, 2.6 GB | not run |

We kept the last, because 256 merges of large databases could hold gigabytes, and would take a narrow bucket from its clients. The next limit is the timer between two checkpoints, at about 700 a second.

Past this ceiling a node refuses reads as well as writes, in spells, and the retries then use up its threads. It does not recover while the load lasts. A larger `--cache-mb` should move the ceiling; we have not run that.

## More nodes

A fifth of `peak`'s load, and the whole of the bucket's limit; 65 + 25 s. No run had a violation.

| nodes | commit p50, ms | p99 | p99.9 | bucket writes a second | CPU a request, µs |
|---|---|---|---|---|---|
| 10 | 112 | 182 | 311 | 628 | 235 |
| 20 | 109 | 180 | 303 | 1,135 | 317 |
| 40 | 107 | 176 | 319 | 2,149 | 417 |
| 80 | 120 | 210 | 321 | 2,575 | 507 |
| 160 (`1e251f9`, on 32 quiet cores) | 145 | 288 | 388 | 2,584 | 715 |

Up to about 48 nodes each log runs at its fastest, 50 segments a second, so more nodes only cost more. From there on they share the budget, and commits get slower.
The cost of a request doubles from 10 nodes to 80, because a thread with little to do is woken for each one.

## What breaks first at 1,000 nodes

On paper, with one bucket of 3,500 writes a second.

1. **The logs' pace.** Each node's share is 3.5 writes a second. Leases, packs and listings take 1.2 of them, so each log is at its slowest, 2 a second. A commit then waits 250 ms on average
   for its segment to leave, and a slow write has no copy behind it for half a second. Together that is 3,200 writes a second before any wake. Already at about 400 nodes each log is down to 3 a second.
   The cure is several prefixes, each with its own limit, or fewer and larger nodes.
2. **Starting.** Each node reads every member's record: a million reads, or three minutes of the limit, if all start together.
3. **A death** costs 1,000 reads of the term's record at each of its seal's last two steps, and 1,000 successors each read every pack's index. Together that is over a second of the limit on reads.
4. Each node has a connection to every other, and `is_outnumbered` probes them all. Those are small beside the rest.
