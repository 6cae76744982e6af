# recovery_needs_cpu: a fleet with little CPU to spare is late to work off a fault's backlog

**Status:** fixed in part by [tickets](../tickets.md), with which the test below passes. The three workloads have not been run again. **Kind:** broken promise (P5). **Found by** the lab's workloads, on few cores.

**How it showed.** `brownout` waited 45.7 s, `hot-kill` 32 and `partitions` 21.9.

**Cause.** The backlog and its retries get only the CPU that new requests leave.

**Where the CPU goes.** We expected waste, and found the backlog's own work. `tests/faults/stall-busy.toml` ran once under `perf`, on `0629eded`, with 8 nodes that had cores to spare.

| cores of all nodes | usual | in the stall | the first 4 s after it |
|---|---|---|---|
| commits a second | 1,275 | none, and 5,800 failed attempts | about 7,300 |
| SQLite and the engine | 0.14 | 0.02 | 0.55 |
| the rest of Roost | 0.19 | 0.14 | 0.62 |
| HTTP, TLS and Tokio | 0.27 | 0.30 | 0.72 |
| the kernel | 0.17 | 0.20 | 0.43 |
| copying, compression and all else | 0.36 | 0.21 | 1.27 |
| **in all** | **1.13** | **0.87** | **3.59** |
| for each commit, ms | 0.89 | | 0.49 |

So recovery takes three times the CPU because it makes nearly six times the commits, and each is cheaper than usual. No function has over 7%. There is no one cost to take out.

**The attempt.** That leaves the order of service, so retries were given more of the owner (`protocol/src/scheduler/cpu/window.rs`). The simulator played this bug's test on three seeds.
Three real nodes of a development build shared one core, of which they used 0.7 on average, through `stall-busy --scale 0.6`. Each of those figures is one run, and includes the stall's 20 s.

| | simulator: commits unanswered 20 s after the stall | new commits that wait over 1 s | real: longest wait, s | back to normal after, s |
|---|---|---|---|---|
| as it is | 31, 42, 283 | 0 to 4% | 43.3 | 5 |
| retries do not close while others are held | 32, 41, 260 | 1 to 5% | | |
| they also aim at the others' wait of 100 ms | 18, 45, 234 | 1 to 5% | 42.6 | 18 |
| they aim at 200 ms instead | 15, 39, 126 | 16 to 39% | 45.7 | 23 |
| patient calls get every second place | 31, 42, 283 | 0 to 4% | | |

**None was kept.** None ends the backlog in time, and those that shorten it make new commits wait. The simulator's goodput after the stall is 138 to 147 commits a second in all of them.
A node that is busy for a part *u* of its time needs about *u* / (1 − *u*) seconds, less what batches save, for each second of a stall, unless new requests wait too.

**Test.** `a_fleet_with_little_cpu_to_spare_has_served_a_stalls_backlog_within_20_s`, in the simulator's `overload.rs`, was expected to fail, and now passes. It plays a stall of 15 s, and not a failover. With an eighth less load it passes.
