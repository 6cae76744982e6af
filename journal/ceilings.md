# Ceilings

The workloads are in `tests/ceilings`. Each figure is one run of `e400167` on a 32-core machine that was also running tests, with the `cloud` bucket.
**This is a first survey.** We have loads that were carried and loads that were not, and have not closed in between them on a quiet machine.

| | carried | not carried | what sets it |
|---|---|---|---|
| commits to one entity | 5,000 a second, p99 227 ms, 125 µs each | 10,000: 5,500 got through | One writer's turn at a time, so 8,000 a second at that cost. |
| commits on one node, with 12 cores shared with the load | 26,900 a second on 3.6 cores, p99 405 ms. At 18,000, p99 335 | 42,000: 23,900 got through | Not found. The wait grows long before the CPU runs out, and the 8 MiB of copies in flight would explain that. |
| wakes on one node | 430 a second | 1,700 | 128 requests in flight, two for each wake: about 530 a second. |
| entities awake on one node | 40,000, p99 185 ms | Not known. That run collapsed at 44,000, as other work stalled the machine, and grew to 10.7 GB | Memory, and the checkpoints that keep it bounded. |
| wakes in a fleet | 3,380 claims a second for 15 s ([failover.md](failover.md)) | | The bucket's limit on writes. In the long run each also costs a release, so 1,300 a second. |
| commits in a fleet | 40,000 a second | not tried | Not the bucket's limit on requests, since a faster fleet only fills its segments. Bytes: about 10 KB a commit, copies and packs included. |

A node recovers from a backlog more slowly than it keeps up. At 5,000 commits a second to one entity, a pause of 5 s left it at 3,000 a second among the retries, and
one request waited 27 s. A first run at that rate, which met a stall of the machine, never recovered.

## More nodes

A fifth of `peak`'s load, and the whole bucket's limit:

| nodes | commit p50, ms | p99 | bucket writes a second | CPU a request, µs |
|---|---|---|---|---|
| 80 | 121 | 214 | 2,504 | 574 |
| 160 | 148 | 288 | 2,530 | 666 |

The runs with 10, 20 and 40 shared the machine with the tests and with each other, fell behind in their warm-up, and say nothing. At 160 the test bucket ran out of file descriptors while the fleet restarted for the read-back.

## What breaks first at 1,000 nodes

On paper, with one bucket of 3,500 writes a second.

1. **The logs' pace.** Each node's share is 3.5 writes a second. Leases, packs and listings take 1.2 of them, so each log is at its slowest, 2 a second. A commit then waits 250 ms on average
   for its segment to leave, and a slow write has no copy behind it for half a second. Together that is 3,200 writes a second before any wake. Already at about 400 nodes each log is down to 3 a second.
   The cure is several prefixes, each with its own limit, or fewer and larger nodes.
2. **Starting.** Each node reads every member's record: a million reads, or three minutes of the limit, if all start together.
3. **A death** costs 1,000 reads of the term's record at each of its seal's last two steps, and 1,000 heirs each read every pack's index. Together that is over a second of the limit on reads.
4. Each node has a connection to every other, and `is_outnumbered` probes them all. Those are small beside the rest.
