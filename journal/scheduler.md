# One scheduler

This is the account of the whole. Each resource has a file of its own: [CPU](cpu-queue.md), [memory](memory.md), [the bucket](bucket-queues.md) and [transfers](transfers.md),
and so have [placement](placement-by-load.md), [tenants](tenants.md) and [the audit](shares-audit.md).

## The problem

Each limiter had been added for one failure, and none knew whose work it held back. With one node of ten offered three times what it could do, the other databases' p99 went from 167 ms to 54 s.
With every node offered that, goodput fell to nothing. Memory had no bound at all.

## The choice

Every scarce resource gets one queue or ledger, fair by tenant and then by database, on measured cost. The queues share one `FairQueue` (start-time fair queueing).
Memory is held and not spent, so it has dynamic thresholds instead.

| alternative | why not |
|---|---|
| One queue for all resources, with dominant resource fairness | A request does not know what it will need. It finds that a page is cold only as it runs. This was argued, not built. |
| Deficit round robin | It needs each cost before the work is done, and SQL's is known only afterwards. Argued, not built. |
| Keep the limiters, and give each a tenant | That is more mechanisms. |

## What it cost: the count

The aim was far fewer mechanisms, constants and lines. **Only the first came true.** Lines are counted without tests, comments and blanks, and constants are `const` items.

| | first version (`9353c57`) | before the scheduler (`a37d7cb`) | after (`8c12a5b`) |
|---|---|---|---|
| limiters on CPU | | 10 | 6 |
| limiters on the bucket | | 14 | 3 |
| limits on memory | | about 22 | a ledger, and 9 that stayed |
| constants in `node` and `protocol` | 253 | 313 | 362, of which 96 are in `tuning/` |
| lines in `node` and `protocol` | 9,569 | 12,461 | 16,715 |

The growth includes what had no predecessor: quotas, revocation, usage, placement by load and the handover. But the like-for-like parts grew too: CPU from about 540 lines to 900, and the
bucket from 2,090 to 2,350. A limiter that ignores who is asking is a semaphore. A fair one needs accounts, measurement, and a way to drop those who have left.
Not every new rule was tried without; each file lists those that were not.

## The regression that the parts hid

Each part was measured on the workloads that it was meant to mend. When they were first put together and timed against `9353c57`, on 32 quiet cores, the main job had become much worse.
These are three alternating runs of 35 + 25 s each, on `f72d96b`:

| | `9353c57` | with the scheduler |
|---|---|---|
| `dense`, commit p99, ms | 224, 227, 225 | 583, 526, 478 |
| `peak`, commit p99, ms | collapsed, 275, 280 | 774, 337, 312 |
| `peak`, wake p99, ms | collapsed, 742, 741 | 3,330, 2,946, 3,093 |

(The machine was short of CPU during the first run of the old build, which never recovered from its warm-up, and left 177,669 requests unanswered.)

To speed a seal on a narrow link, the tail's allowance for hedged copies had been halved, and capped at 64 MB. A busy node used that up before each pack, and its commits then waited on single writes.
`dense` at a quarter of its size shows it, on 8 cores:

| | commit p99, ms |
|---|---|
| before the scheduler | 202 |
| with it | 401 |
| the link's speed measured only by transfers long enough to show it | 322, 454 |
| that, and copies thinned as their allowance runs low, and the allowance as it was | 196, 207 |

**A wrong guess:** we first blamed the estimate of the link's speed, which a busy log's own segments dragged down. Correcting that alone changed nothing that two runs can show. It stayed because the
allowance is now in proportion to it, but the last row was not run without it. The same change took `hot-spot` from 322 ms to 193 and 201, and all 18 scenes on narrow links still pass.

The lesson is to run `dense` and a `peak` whose bucket is at its limit after *every* change to the bucket's queues. `--scale` leaves the bucket's limits as they are, so a small `peak` has budget to spare and showed nothing.

## A second one, in the gray audit

All 214 scenes were then run, and six broke P5. In each, large uploads hang for half a minute, and databases were still down 20 to 22 s after that had ended. An upload's time limit doubles whenever it runs out,
and its hedged copy's did too. The congestion window had closed to one large transfer, so everything queued behind two dead requests. Now only the first copy's limit doubles.
With two seeds each, the six scenes took 1 to 15 s, and once 19.2 s. That is little slack: an upload that reported its progress would need no such guess.

## What is left

- **Overload by small requests.** See [the CPU's account](cpu-queue.md#what-is-left). The cost is in reading the attempts, before any queue.
- **The count.** The bucket's rates and link have the most constants, and are where a simpler rule is likeliest to be found.
