# One bucket, used as many ranges of keys

## The problem

Real stores limit each contiguous range of keys, and GCS and R2 each key too. A node had one rate for the whole bucket, which any 503 or 429 cut, and its log gave way with it.
A store also cuts its ranges by steady traffic. With the kind first in a key, `log/` earns them, and a failover then bursts on the few that hold `entities/` and `layers/`.

## The design

- **Ranges are inferred** (`protocol/src/scheduler/bucket/budget.rs`). The places that have had a 503 in the last 10 s form one throttled range, with its own rate and queues.
  It is split where too many requests have passed in between for that to be luck. All other keys keep the node's share.
- **A 429 that blames one key** cuts no rate. That write alone is sent again, at most 150 ms later.
- **A new fleet of format 4 has the hash first**: see [its keys](format-4.md#keys).

**Option: a rate for each of the 64 shards,** which the design of format 4 first asked for. Among 80 nodes each has 44 writes a second, or under one for each shard, which is too few to find a limit by.
And on a bucket with one limit, 64 sets of queues would no longer put claims before clean-up.

## In the lab

`tests/faults/hot-range.toml` floods the ranges of `entities/` and `births/` with creations, and watches another tenant's commits. `hot-key.toml` drains a node at one write a second to a key.
*Old* is `c3d2a604`, with one rate. All builds had the `quick` profile. **Each row is one run.**

On 4 quiet cores:

| workload | build | the others' commits, p50 and p99 | log writes a second | creations, p99 | refused |
|---|---|---|---|---|---|
| `hot-range` with 210 creations a second and a third more budget, so that nothing is throttled | old | 106, 173 ms | 200 | 0.7 s | 0 |
| `hot-range` | old | 130, 254 ms | 97 | 21.9 s | 8% |
| `hot-key` | old | bystanders' p99 180 ms | 158, on three or four nodes | | 1.8% |

So a hot range halved the old logs. A hot key did the old build's bystanders no visible harm at this load, which was a wrong guess: the scenario in `ranges.rs` shows the lost budget, but this fleet had budget to spare.

`hot-range` at a third of its size (400 writes and 1,600 reads a second, 3 creations a second before the flood, 60 databases with 100 commits a second), the three side by side on 20 shared cores with a load average of 125 to 150:

| build | the others' commits, p50 and p99 | log writes a second | creations, p50 and p99 | creations a second in the flood | refused |
|---|---|---|---|---|---|
| old | 215, 532 ms | 45 | 13.8, 25.6 s | 36 | 7.8% |
| new, format 3 | 153, **18,850** ms | 123 | 11.4, 31.6 s | 43 | 11% |
| new, format 4 | 203, 756 ms | not counted | 6.4, 15.5 s | 53 | 6.8% |

None had a violation or an unanswered request, and all three missed the mark of 400 ms.

- **Budgets by range alone** keep more of the logs' writes, and so a better median. But in the middle of the flood the logs still fell from 160 writes a second to 60. Why was not found.
  Either some logs shared the hot range, or `elsewhere` made them yield to what that range took of the node's share.
- **The hash first alone** halves the creations' waits, since they have all eight ranges. The logs then share those ranges, and the median is as it was.
- **The 18.9 s are a rebalance.** In that run alone, a node that was short of CPU gave nine of its shards new homes, 22 s in, and the other tenant's long waits begin at that second.
  A move writes a record twice, behind the creations. The old build's balancer would have done the same, and it [has since been fixed](bugs/rebalance_into_a_queue.md).

Two rounds of five full-size fleets at once on those shared cores are void. Old and new alike got a fraction of the CPU that they need, and left most requests unanswered; `hot-key` then broke P5 in both.

## On quiet cores

The other tenant's commit p99 in ms, whose mark is 400, on four cores. *Before* is `74782726`. `hot-range` had both builds side by side.

| | before | with [moves kept out of the queues](bugs/rebalance_into_a_queue.md) |
|---|---|---|
| `hot-range` in format 4, seeds 1 and 2 | 236, 301 | 295, 320 |
| the same in format 3, seed 1 | 191 | 186 |
| `hot-range-moves` in format 4 | **4,102** | 377 |

No home was assigned in `hot-range`, so it cannot show that bug on quiet cores. In `hot-range-moves` both builds gave seven shards new homes during the flood.
With the hash first, the logs share the creations' ranges, so the other tenant pays more than in format 3.

Two such fleets at once on the four cores overloaded the busy node, and its busiest databases then had a p99 of 8 to 20 s in both builds. That is overload and not the bucket: where we logged the moves, the longest waits began before any.
But those logs showed claims that still waited 3 to 6 s. A request that the old owner had turned away had begun the wake, before the handover's own message came. That was mended before the last row.

**What is left.** `hot-key` has not been run on quiet cores. By reading, a claim keeps its room among the clients' small requests while its write is refused and sent again, so a hot range can delay wakes in the others.
