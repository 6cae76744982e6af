# Windows and round trips

## The problem

Two bugs had an owner stand idle while calls for it were held at the door.

- **A hot database's failover among stalls** took up to 28 s if its owner was frozen, and 42 s if it was cut off. Since [stalls narrow the lanes](ending-an-overload.md), its whole backlog counts as retries. That lane had no quick growth, and shrank whenever another held calls. Each client that left in a stall also cut a window by two places.
- **A backlog of default reads** took 1.09 to 1.11 times its work. A place is kept until a segment lands, so a round trip was about three times the retries' target of 50 ms. One round trip's answers then corrected three times the error, and the target left too little work for the gaps between batches of replies.

## What changed

1. While no answer has told of a long wait for the CPU, retries grow as quickly as other calls.
2. A hang-up counts as a long wait only if the owner is silent or short of CPU, and never in a stall.
3. An answer moves a window by (target − wait) / round trip, as in FAST TCP. It was divided by the target.
4. Retries aim at 75 ms.

In the simulator, on six seeds each, in a build that had a switch for each change:

| | frozen, s | cut off, s | reads of one database, over their work | slow new commits after a stall |
|---|---|---|---|---|
| before | 16 to 28 | up to 42, measured earlier | 1.095 to 1.111 | 0.5 to 5% |
| 3 alone | | | 1.075 to 1.103 | 0 to 6.5% |
| 1, 2 and 3, but doubling while waits are under 10 ms | | 16.4 to 21.3 | | 1 to 5.6% |
| **all four** | **13.9 to 15.6** | **20.3 to 28.7** | **1.050 to 1.054** | **0.2 to 2.9%** |

Reads of 60 databases went from 1.093 to 1.104 times their work to 1.034 to 1.059.

## What failed

| | why |
|---|---|
| Doubling while waits are under 10 ms | It is better after a cut. But with a higher target for retries, up to 10% of new commits were slow after a stall. |
| Five times the budget for SQL | The reads took 1.22 to 1.25 times their work. |
| A window of 64 after a stall | No clear gain after a cut. |
| Rests for retries, a longer target for new calls, and remembering every unanswered request | No combination kept slow commits under 2% on ten nodes. The best had 1.8 to 4.6%, against 3 to 7% now. |
| A cut of half a place for a hang-up, as before `dd97a3af` | We guessed that this was why `overload-small` collapses sooner. Side by side on three busy cores each, both builds collapsed, with a goodput of 0.21 against 0.26. |

## What is left

An owner that is cut off among stalls is still replaced too late. Retries that fill a core still stop all work: `tests/repro/small_fault_workload.py overload` is expected to fail.
On real processes, `stall-busy --scale 0.7` recovered in 9 s before, and in 8 s with an earlier form of these changes. That is one run each, and the longest wait rose from 37 s to 40.
