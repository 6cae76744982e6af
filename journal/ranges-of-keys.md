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
