# Gray failures in the lab

**Problem.** Every fault that the lab had either killed a node or silenced it. A review found owners that stayed alive, answered their peers and served
nothing, for as long as the fault lasted. The lab could not inflict that, and its check would not have seen all of it.

## The faults

**A power cut** must reset no connection. We could have cut the node's peer proxy and then killed it, but clients dial nodes directly and would have been told at
once, and every forwarded request of the run would pay for the proxies. A stopped process is as silent as a proxy that holds bytes, to peers and clients alike.
So the node is stopped for good and killed at its restart, which is when a real machine resets its old connections. Its kernel still acknowledges packets, as the
proxy's would. In a run on five nodes no attempt was broken or unreachable; all 398 that failed timed out.

**A hung disk** is a preloaded library, like the clock. FUSE and `fsfreeze` need privileges. It looks at a descriptor only while the disk is hung, and blocks only files
under the node's directory, so that its log and sockets go on.

**Bucket errors** are given before the request reaches the S3 code, so no operation can forget them, and the body is not S3's XML. **A slow route** is ramped by the bucket
from the fault's wall-clock time, so that one order serves all its members.

These choices were argued, not measured against each other.

## What the check had to learn

- *One acknowledged write does not mean that a database is back.* P5 looked at requests due up to the limit or the first new write. An owner with a hung disk commits
  at once and hangs on a cold page half a minute later. Now every request that is due during such a fault must be answered in 20 s, and so must a sleeper that wakes late on that node.
- *A fault no longer says when its node is away.* Taking a degraded node to be gone names the wrong owner if it stays; taking it to stay is wrong if it leaves. So
  membership is read from `/fleet`. That replaced a rule which made a node flicker in and out for 30 s before a loss that no fault explained.

We got the observation wrong twice.

1. We ended a term when *any* peer dropped it. In the first run of `grey`, the node whose reads got 404 dropped a healthy peer from its list. The timeline
   had that peer away for the rest of the run, so the check would have named the wrong owner for whatever it claimed later. Now the median witness decides.
2. A departure is dated 4 s early, to be safe. For a kill in a run's third second that meant that the node had never been a member, and nothing counted as moved.
   `tests/apart/run` caught it.

## Before the fixes

`grey --scale 0.3` against the nodes of `9353c57`: 7 nodes and 600 commits a second, once, on 32 cores that other work kept at a load of 20 to 47. The generator's lag was 2 ms at p99.

| fault, for 45 s | longest wait (the mark is 15 s) |
|---|---|
| `slow_route` | 40.4 s |
| `hung_disk` | 44.6 s |
| 404 for reads | 44 requests were answered `DAMAGED` |
| 500 for large writes | 39.2 s |
| `stutter` | 45.3 s |

There were 409 `SlowFailover`s, a count which the first mistake above may make too low, and no healthy takeover.
