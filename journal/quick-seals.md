# Quick seals

## The problem

A drain missed `deploy`'s 4 s in three runs of five, a silent death took over 3 s to notice, and no seal after a kill could take under 2 s.
Until the last section, each figure is one run on nine cores of a shared machine, with `cloud` latency unless it says otherwise. The line `sealed` in a node's log gives a seal's steps.

One request takes 100 ms, but **the slowest of 32 takes 300 to 450**, even when hedged. A seal had three or four such waves in a row, and five single requests.

## A drain

| eight drains each | the seal | `deploy`'s longest wait |
|---|---|---|
| before: look, read the tail, read and then write each free slot, write the pack | 1.3 to 2.0 s | 3.0 s |
| versions and commits from memory; the pack beside the seals | 0.7 to 1.6 s | 2.7 s |
| seals sent twice at once; a slot that turns out full extends the seal at once; successors are told of the last pack | **0.5 to 0.6 s** | **1.8 s** |

- We expected the second row to be enough. But a few segments are always in flight when the log stops, and each wave that found one began another.
- A hedge helps a write much less than a read. By then the slow copy has usually landed, so the hedge loses and must read to learn why. A copy sent at once mostly wins.
  That costs 35 writes a seal, and is left out on a bucket that is slow or throttled.
- Handing databases over one by one would shorten each one's wait a little more, for twice the writes and a second way to recover. Not built.

## A silent death

The rule says 1.4 s of silence, and we had read that as the time to notice. In `freeze`, by the constants: 0.2 s to the next ping, 0.8 for the probe to give up, 0.15 to the first sight of
the log, the 1.4, 0.4 for the second look, and 0.1 to read the term's record.

Now pings are 0.25 s apart, the first look begins when one is 0.3 s late, and the second look brings the record and the cells' versions with it.

| `freeze` | seal begun | sealed | the busy database claimed | longest wait |
|---|---|---|---|---|
| before | 3.2 s | 4.1 s | 5.1 s | 6.8 s |
| after | 2.6 s | 3.3 s | 3.8 s | 5.1 s |

The rest of that wait is the busy database's backlog. We kept the 1.4 s. A node may now stop altogether for a little over 2 s before it is sealed, where it was nearly 3, and we did not want less.
`partitions`, on five cores, had no healthy takeover.

## The wait for read leases

A busy log has a new read lease every 50 ms and trusted each for 1.8 s.

| | |
|---|---|
| Halve the constant | An idle log would need twice the heartbeats, and a slow bucket would leave reads without a read lease. |
| Put the owner's clock in segments, and count from the last send | Gains the 0.1 to 0.5 s until the first sight, and makes safety depend on what pings say of a clock. |
| **Each segment states its read lease** | Built: 0.9 s while read leases are fresh, and otherwise 1.8. |

The cost is that when a busy log stalls, reads begin to wait after 0.9 s and not 1.8. Commits are waiting by then anyway. Pings and `/ready` still go by 1.8 s, so nobody is suspected sooner.

With 3 of 24 nodes killed, the seals ended after 1.2 to 1.3 s and the longest wait was 2.1 s. The wait for read leases is now 0.2 to 0.3 s longer than the seal's own work, so less trust would gain little.
On `storm`'s slow bucket nothing is shortened but the round trips; its longest wait was 9.1 s.

## All of it, on a quiet machine

The commit before and the commit itself ran alternately, three times each with fresh seeds. `deploy` was cut to its first three drains, the busy database's owner first, on 8 cores.
Beside it, on the other 24, `freeze` was cut to 42 timed seconds. Medians, with ranges:

| | before (`cfcc236`) | after (`3cec3c1`) |
|---|---|---|
| `deploy`: longest wait, s | 2.86 (2.77-3.16) | **1.93** (1.79-2.05) |
| `deploy`: bystanders' p99, ms | 180 (177-181) | 179 (177-179) |
| `freeze`: longest wait, s | 5.27 (5.19-6.30) | **4.33** (3.98-4.44) |
| `freeze`: bystanders' p99, ms | 187 (183-188) | 184 (184-187) |

No run had a violation or a healthy takeover.
