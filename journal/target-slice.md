# A slice of the target on one machine

## The problem

The target is 500,000 active databases and 250,000 commits a second, on 24 nodes in three zones. Each workload showed one thing of it for a few minutes. None had the peak, a deploy, a silent death and a zone's loss in one history.

## The options

| | |
|---|---|
| A twelfth, as `large-nodes` is | Its two nodes cannot lose a zone, and it leaves too few of 32 cores for a failover's backlog. |
| **A 24th, on six nodes in three zones** | Built, as `tests/faults/target-slice.toml`. Each node carries a sixth of what one of the target's would. |

Ten minutes of wakes would need 70,000 sleepers, which do not fit. It has 14,000, and wakes again those that went quiet about two minutes before.
Its marks are the target's: commit p50 of 125 ms, and no wait over 8 s. It has none for the p99, which the faults decide.

## Results

A tenth of it, with one thread a node and its faults packed into 155 s, on four cores. One run, on a build between `6b23fa79` and `db58d014`:

| | |
|---|---|
| requests; violations; healthy takeovers | 256,718; 0; 0 |
| commits a second | 1,059 |
| commit p50; p99 | 110; 668 ms |
| longest wait, in the zone's loss | 4.6 s |

## The question for more machines

Do commit p99 and the 8 s for a zone hold when dozens of busy nodes forward to each other over a real network? Six nodes on loopback batch their messages far better than 24 would, and lose no packet.
[The runs on many machines](where-the-time-goes.md) have a first answer. Nothing here measures 100 million sleepers either: that they cost nothing follows from the design alone.
