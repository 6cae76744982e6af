# One queue for CPU

[docs/internals/scheduler.md](../docs/internals/scheduler.md#cpu) says how it works. It replaces the design in [overload](overload.md), which is whole in `eba8a39`.
Figures are from virtual machines of 8 cores, one run each unless more are given.

## The problem

A request passed a window for its database, a line to be sent, a room, a line to be run, two limits in the engine, and for slow SQL two more and a rule for floods. All of them counted requests,
so a scan cost what a small commit did, and none knew of tenants. Offloaded SQL had a thread for each query, up to 256, so a tenant got as many shares as it had slow queries.
With one node of ten overloaded, the other databases' p99 went from 167 ms to 54 s ([the lab's figures](overload-in-the-lab.md#before-the-scheduler)).

## Choices

**A budget that is refunded, not a permit for each thread.** A task that is being polled has a thread, so it would always find a permit free, and the backlog would stand unseen in tokio's own queue.
CockroachDB meets the same problem in Go, and tunes its slots by the number of runnable goroutines. Our earlier controller ran in the queue that it measured, so this one has none: time that was spent comes back
through that queue. Each poll of a request's future is a slice, so publishing a commit is counted too, and the engine knows nothing of it.

**Windows by delay, not credits from the owner.** Breakwater's servers hand out credits, which needs an estimate of each sender's demand. DAGOR's send a priority threshold with each reply. We send only how long the call waited:
in a fair queue that already says whether the account is over its share. A window for each database would let thousands of databases flood an owner together, and one for each peer would hold back calm accounts.
So there is one for each peer, and only throttled accounts pass it.

**In order at the owner, newest first at the door.** Under LIFO the calls that are served have hardly waited, so their waits would say nothing.

## What we got wrong

- **A convoy.** At first every poll queued. A busy database's writers pass their turn to each other, and each waited a round for CPU while it held that. Beside a flood, a database that used a tenth of a thread had a p99 of 15 s
  (`tests/faults/convoy.toml`). A request that was blocked now goes on at once, on an overdraft of one budget: 182 ms, against 177 before the flood.
- **An empty queue is not an idle node,** for the same reason. The signal of overload is now the calls' wait.
- **Stacks were first come, first served,** so one tenant's waiting writers could take all 8,192. Each is now charged as that part of the ledger of memory.
- **`spike` failed before and after,** with 59,000 to 90,000 requests unanswered. Two fifths of a scan's time went on [counting laps](laps.md) in `length()`. It now burns fuel once, and `spike` passes.
- **Rests.** Threads were 7% idle under overload, so we let a busy one skip its [rests](cpu-per-request.md). `spike`'s goodput was 4,827 with that and 5,975 without, and we took it out.

## What earns its place

Each was switched off in turn, in the simulator's `cpu.rs`. Its overloads are 24 s of work, offered in 8.

| | with | without |
|---|---|---|
| the budget: a neighbour's longest commit beside 200 runaways | 144 ms | 694 ms |
| the offload queue: a neighbour's query of 0.36 s beside them | 0.72 s | 16 s |
| the window: when an overload has been worked off | 24.2 s | 29.9 s |
| newest first: the same | 24.2 s | 28.5 s, and over 30 with one seed |
| sending back: the same, for 60 databases | 24.4 s | 35.7 s |
| credit for a burst: a neighbour's longest commit beside those 60 | 149 to 153 ms | 178 to 198 ms; no test fails |

The limit of 64 running requests and the delay of refusals were kept, and each has a scenario. The limit of two offloaded slices for a database was kept for SQL that never pauses, and not tried without.

**Gone:** both lines, `Places`, the windows for each database, the count of held refusals, the rule for floods, the engine's semaphores for a node's requests and threads, and its limit on a database's requests.
Ten limiters became six (two queues, the window, the two limits for a database, the delay), and 25 constants 18. The code did not shrink: about 540 lines became 900, tests and the meter aside.

## Results

"Before" is the commit before this queue, and for the overloads [the lab's figures](overload-in-the-lab.md#before-the-scheduler). No run had a violation or sealed a healthy node.

| | before | after |
|---|---|---|
| `dense` at a quarter of its size, alternately: µs of CPU a request | 173, 185, 200 | 162, 209, 172 |
| `overload-one` at a capacity of 500: the others' p99, before and during | 167 ms, 54 s (at 236) | 170, 174 ms |
| its goodput over capacity; recovery | 0.80; over 90 s | 0.91; 86 s |
| `overload-all` at 472, with the slow `length()`: goodput; its worst 10 s; recovery | 0.52; 0; 84 s | 0.82; 0.61; 83 s |
| the same at 1,000, with the quick one | | **0.53; 0.11; over 90 s** |
| `spike`: the longest wait | never answered | 30, 34, 39 s |
| 140 databases run away on one node: a neighbour's p50 and p99; the node's CPU a request | 120, 353 ms; 7.8 ms | 111, 340 ms; 2.3 ms |
| `hot-spot` with rebalancing off: the others' p99, before and during; recovery | | 318, 228 ms; 10 s |
| the longest wait of a moved database, s: `freeze` at 0.5, `storm` at 0.4, `power-cut` at 0.3, `hot-kill` | 4.3, 7.1, 4.1, 10.0 | 3.9, 6.6, 4.2, 9.7 |

The capacities of 500 and 1,000 are estimates from the cost of a scan, and not `capacity.py`'s. The machine had cores to spare for the 140 runaways' threads, which is why the old design did no harm there.

## What is left

This was written before floods were [shed](bugs/overload_all.md), which is the second way out below, for connections that carry nothing else.

**Goodput under a long overload depends on what a request costs.** The lab's clients try every 3 s for a minute. At three times capacity that settles at about 45 attempts for each request that the node could serve, and each attempt
costs about 20 µs before and after the node learns whose it is. The profile is flat, and more than half of it is HTTP/2, tokio and the kernel. So goodput stays above 80% only for requests of 2 ms or more.
For small commits the attempts alone would fill the threads. We weighed three ways out:

- Fewer streams for a connection. Clients queue the rest in order, so every request would arrive just before its timeout.
- Leaving whole connections unread. It costs nothing, but behind a load balancer a connection carries every tenant.
- Parking a hopeless attempt before its body is read. It would save perhaps a third, and is a seventh limiter.

**Recovery is slower than the clients' minute.** A node cannot tell a retry from a first attempt, so new requests share the lot of the backlog until it has been served or given up.
