# A log that takes its pace and its copies from its latency

## The problem

The log sent at most 50 segments a second, and each commit rode in up to eight in a row. Both numbers came from the `cloud` bucket.

- On a bucket with no latency, one client's commits took 20 ms, and its reads 0.2.
- One client on `cloud` made 50 writes a second, and a small fleet could lower its bill only by lowering the budget that its failovers need.
- Copies were sent whether or not a write could be quick beside a slow one.

## How a plan is judged

| | |
|---|---|
| **Replay it on the latest latencies, in the order of sending** | Built (`protocol::hedging`). Neighbours in the trace stand for a request and its copies, so correlation needs no model. |
| Multiply the chances of a fitted distribution | On paper. It is the assumption of independence that we wanted to lose. |
| Steer the gap by the commits that miss the target | On paper. At seven segments a second a miss comes every few seconds, so it would take minutes to settle, and it says nothing of copies. |

The figures in this section and the next are of the real `Log` against drawn latencies (`protocol/src/log/pace/tests.rs`), 200,000 commits for a busy log and 10,000 for one client.

A copy goes where it lowers the mean square of the wait by a price. Each cell is the p99 in ms, and the sends of a commit:

| price of a ride | any gain | **0.008** | 0.01 | 0.02 | 0.04 |
|---|---|---|---|---|---|
| `cloud`, 50 segments a second | 166; 5.2 | **171; 4.2** | 171; 4.1 | 177; 3.8 | 193; 3.1 |
| `cloud`, 21 a second | 226; 2.7 | **227; 2.6** | 227; 2.6 | 227; 2.6 | 227; 2.6 |
| `s3`, 50 a second | 152; 5.4 | **153; 3.7** | 154; 3.7 | 164; 2.3 | 164; 2.0 |
| correlation 0.5 | 235; 5.5 | **242; 4.6** | 244; 4.5 | 265; 4.1 | 283; 3.5 |
| correlation 1, where the p99 is noisy | 430; 6.3 | **409; 2.4** | 460; 2.5 | 455; 1.9 | 470; 1.6 |

Our first guess was 0.04. Third and fourth powers of the wait did no better for the same sends. At 21 a second there is nothing to gain from timing: the budget sets the p99, as [before](slowest-commits.md#the-logs-pace-again).

A copy that needs a segment of its own has a higher price. For one client, the p99 and the writes a second:

| price of a write | any gain | **0.08** | 0.15 | 0.3 |
|---|---|---|---|---|
| `cloud` | 165; 50 | **171; 32** | 215; 21 | 217; 21 |
| `s3` | 152; 50 | **149; 20** | 152; 20 | 208; 10 |

A trace with no stall in it planned no copies at all, and a stalled commit then held up its database for a slow round trip, which is never under 50 ms. So a request that is slower than any in the trace is copied too.

## A target

The gap is found by bisection on the replay. A target of 320 ms takes 13 segments a second on `cloud` and 7 on `s3`, and one of 180 takes about 55 on `cloud`.

We first gave the log nine tenths of the target. `small` then had a p99 of 289 ms, for $0.500 an hour, which is its mark. What lies outside the log does not grow with the target, so that is now 15 ms: 305 ms for $0.44 (one run each).
The target is that of the log's own wait. Counting whole requests would have a node spend its budget on wakes that no pace can help.

## A quick store

**The ring cannot grow.** Its size is in the term's record, but a node that fences a log without that record assumes 512 cells. So a roll is cut whenever a third of the ring has landed, and the lease is renewed
sooner than a second where the pace needs that. A store that allows one write a second to a key is too slow to get there. The rationing of slots also had to wait until half of the ring is used:
with a watermark 3 s old it alone made the gap 6 ms.

Two of `express`'s three nodes with their share of its load, for 30 + 40 s, on four cores of a busy machine. One run each. The last three are of a later build:

| | commit p50 / p99, ms | read p50 | µs of CPU a request | the logs' writes a second |
|---|---|---|---|---|
| before | 22.2 / 42.7 | 7.0 | 450 | 100 |
| two segments in a round trip | 15.7 / 45.3 | 7.5 | 511 | 473 |
| and no rests between a thread's rounds | 12.3 / 24.6 | 2.5 | 578 | 485 |
| two in a round trip, and no rests | 11.3 / 20.3 | 1.8 | 504 | 510 |
| **three** | **10.6 / 18.6** | 1.7 | 524 | 644 |
| five, in a run with a slow spell of the bucket's | 10.6 / 27.5 | 2.0 | 578 | 761 |

We had expected the pace to be nearly all of it, but the [rests](cpu-per-request.md) cost more at p99. They now last at most a sixteenth of a commit's wait for the log. **A request on a quick store takes 12 to 28% more CPU for both.**

Three in a round trip at every latency would double the bill on a store that takes 30 ms, so such a store keeps 50 a second.

## What went

`FASTEST_LOG_PER_S`, `SLOWEST_LOG_PER_S`, `MAX_CARRIES`, `RESEND` and `STALL` are gone. One rule slackens the pace on a slow bucket and on a stalled one. The estimator and the target brought ten new constants, so there are more than there were.

## Left open

- We built an early copy of a client's read by the same replay, at the 70th percentile, and dropped it unmeasured on a fleet. A wake's reads are sent twice from the start instead (`store/race.rs`), by an estimate of their own. It should use `Trace::replay` too.
- The replay does not know that copies make a segment slower. A segment carries at most 1 MB of them, now the youngest, which was not measured by itself.
- Where all of a node's writes are slow together, no copy on the same route helps.
