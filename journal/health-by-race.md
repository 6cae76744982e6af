# One race in place of trials

It is built ([a patch](health-by-race.patch), also on the branch `fleet-race`, with its manual), and **not merged**.

## The problem

A trial passes or fails by a fixed second. So by reading, a node at 1.1 s hands over to a peer at 0.9 s, and a bucket that is slow for all hides a node whose large writes hang.
There are also three contests: the trial, a race of tiny requests for when both fail, and a rule for throttling.

## The design

Node and peer run the same *sprint*: the overdue request's twin, and then four small ones. Each sends a request again until it lands, so errors, losses, throttling and slowness all become time.
The peer starts once the node is overdue. It wins if it is twice as quick, or finishes before the node has landed anything. The second then starts a race, and decides none.

| not built | why |
|---|---|
| Count the landings of five requests sent at once | It doubles the requests to a bucket that is throttling. |
| Count double when the node lands nothing | On paper, a loss of half of all large writes then convicts once in 250 climbs. |
| Drop the excuse of a log whose ring is full | A node whose renewals alone go unanswered, while their harmless twins pass, would never be sealed. |

## What we had wrong

Five of 131 scenarios failed at first.

- A sprint that ends late had passed for a measure of the link's speed. After a stall, a seal's pack was not overdue for 26 s.
- Sprints that are not given up fill a narrow link, and convicted a sound node. They now take half of it.
- Two races at a time were too few on a slow bucket.
- On a bucket of 1 MB/s for all, sprints of 2 MB kept a seal from ever ending. Giving those up when overdue is written, and **was not run**. It brings a fixed limit back for them.

## Results

These are from before that last change. In the simulator, the longest wait in seconds of a node that cannot read, as the median and the worst of twelve seeds.
The trials' row is [from an earlier commit](progress-clock.md#results), so other changes are in the difference too.

| | calm | stalls 3 s in 7 | unreachable 2 s in 7 | 30% of replies lost | 1 s slower |
|---|---|---|---|---|---|
| trials | 9.0, 9.7 | 14.3, 18.2 | 11.5, 14.7 | 12.2, 14.9 | 17.2, 18.6 |
| the race | 8.8, 9.7 | 15.4, 17.3 | 12.3, 14.1 | 15.0, **21.3** | 17.2, **20.5** |

A node that is refused every connection once took **22.0 s** while replies were lost. Two new scenarios, for the two faults above, pass.

No healthy node was sealed in nineteen kinds of shared trouble, of five node-hours each: jitter, 30 to 90% of replies lost, stalls, throttling, and pauses of up to 1.4 s.
With one node after another paused for 1.25 to 2.5 s there was **1 seal in about 930 pauses**, and for 1.75 to 3.5 s there were 20 in about 780.
[With trials](progress-clock.md#with-a-memory-of-pauses) those are 2 and 10.

On real nodes, one run each had no violation and no healthy takeover: `grey` on four cores (longest wait 8.5 s), `partitions` on eight (12.4 s),
and 44 nodes, half of them of `d96828e8`, through drains, kills, power cuts, slow routes and cuts (9.0 s).
Nor had `soak --scale 0.1`, on cores that were several times oversubscribed. It missed two marks: commit p99 207 ms (200), and the longest moved wait 4.0 s (3).

## Why it waits

It is slower where the bucket loses replies, and misses P5 there in some seeds. Probably each lost request costs the peer a whole second, and races over other keys take evidence away. Neither guess was tested.
The gray audit has not been run on it.
