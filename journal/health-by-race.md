# One race in place of trials

## The problem

A trial passed or failed by a fixed second. So by reading, a node at 1.1 s handed over to a peer at 0.9 s, and a bucket that was slow for all hid a node whose large writes hung.
There were also three contests: the trial, a race of tiny requests for when both fail, and a rule for throttling.

## The design

Node and peer run the same *sprint*: the overdue request's twin, and then four small ones. Each sends a request again until it lands, so errors, losses, throttling and slowness all become time.
The peer starts once the node is overdue. It wins if it is twice as quick, or finishes before the node has landed anything. The second then starts a race, and decides none.

| not built | why |
|---|---|
| Count the landings of five requests sent at once | It doubles the requests to a bucket that is throttling. |
| Count double whenever the node lands nothing | On paper, a loss of half of all large writes then convicts once in 250 climbs. |
| Drop the excuse of a log whose ring is full | A node whose renewals alone go unanswered, while their harmless twins pass, would never be sealed. |

## What we had wrong

Five of 131 scenarios failed at first.

- A sprint that ends late had passed for a measure of the link's speed. After a stall, a seal's pack was not overdue for 26 s.
- Sprints that are not given up fill a narrow link, and convicted a sound node. They now take half of it.
- Two races at a time were too few on a slow bucket.
- On a bucket of 1 MB/s for all, sprints of 2 MB kept a seal from ever ending. Those are now given up when overdue, which brings a fixed limit back for them.

## The first results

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

## Why it was too slow

That build missed P5 in some seeds, and waited on a branch. We guessed that each lost request cost the peer a whole second, and that races over other keys took evidence away.
Neither was changed. The race had dropped two things that the trials had, and both came back in its own terms:

- **A shut-out counts double.** On a troubled bucket a race takes seconds, and ten of them take too long. But in those seconds the node sends its first request again and again.
  If four tries have come to nothing while the peer finished, that is far stronger evidence than one slow sprint. A large write has only one try, so the objection above does not apply.
- **A race in which nothing gets through is void.** It had counted for the node, so each stall of the whole bucket wiped out what the gaps had shown.

The longest wait in seconds of a node that cannot read, in the simulator and in format 4, as the median and the worst of forty seeds:

| | calm | stalls 3 s in 7 | unreachable 2 s in 7 | 30% of replies lost | 1 s slower |
|---|---|---|---|---|---|
| neither | | 14.6, **22.6** | | 14.0, **20.0** | 17.6, **24.2** |
| shut-outs alone | | 13.4, 19.2 | | 12.1, 17.9 | 16.3, 18.8 |
| void races alone | | 12.8, 16.7 | | 13.8, **21.3** | 17.6, **24.2** |
| **both** | 8.4, 9.2 | 12.5, 18.0 | 10.7, 13.4 | 12.1, 16.2 | 16.3, 18.8 |

With both, for a node with another fault:

| the node | calm | stalls 3 s in 7 | unreachable 2 s in 7 | 30% of replies lost | 1 s slower |
|---|---|---|---|---|---|
| is refused every connection | | 9.9, 12.8 | | 9.7, 11.9 | 13.1, 14.6 |
| hears no reply | 6.9, 8.8 | 10.2, 13.2 | 8.8, 11.3 | 11.0, 17.6 | 14.8, 16.4 |
| cannot write its log | 6.4, 7.1 | 10.2, 13.1 | 8.4, 11.4 | 9.7, **20.1** | 15.8, 16.7 |
| is denied `entities/` | 7.4, 8.6 | 11.1, 14.2 | 9.3, 13.3 | 10.3, 13.7 | 16.1, 19.2 |

One of those 960 runs missed P5. Its node was found out after about 7 s. The seal then took 6.4 s, and one marker's write lost its replies for 5.7 s more.

## A healthy node lost under throttling

With those two, `trouble_with_the_whole_bucket_ends_with_no_takeover` sealed a healthy node in one seed, while four in five of everyone's requests got a 503.
A small request that was throttled counted as answered, so that throttling could not hide a route that loses requests. So the peer needed only one lucky landing in four tries, and by calculation won a quarter of all races that it ran.
Now, if the node's own request was throttled, all five of the peer's must land. The tables above are from before this.

## How often a healthy node is sealed

`measure_how_often_healthy_nodes_are_sealed`, with the changes of `c84afc46`, in format 4. Each kind of trouble has five node-hours.

| trouble that all share | seals |
|---|---|
| nineteen kinds: jitter, 30 to 90% of replies lost, 30 and 70% of requests swallowed, stalls, outages, throttling, 1 to 8 s more for each request, pauses of up to 1.4 s | **0 in 95 node-hours** |
| about 930 pauses of 1.25 to 2.5 s | 1 |
| about 780 pauses of 1.75 to 3.5 s | 12 |

For each kind alone that bounds the rate only to 0.6 for a node and hour, at 95% confidence. With trials the last two rows were 2 and 10, in format 3 and on an earlier commit.
Before the mend of throttling and those [below](#slack) the rows were 0, 0 and 24. So this measurement missed that bug, which a scenario found.

## The gray audit

Thirty scenes, ten at a time on four cores, had eleven failures. The audit's proxy ran up to 2.5 s late, so healthy nodes' requests were overdue too, and no peer could do better.
Six of the eleven were then played by both builds side by side, six fleets at a time, and all passed. The longest gap and the longest chore, in seconds:

| one node's | trials | the race |
|---|---|---|
| route is 1 s slower | 2.5, 4.6 | 2.5, 5.5 |
| route is 2 s slower | 2.2, 6.0 | 3.4, 4.7 |
| writes hang past 64 KB | 8.4, 9.4 | 8.6, 8.2 |
| writes are throttled | 4.9, 6.0 | 3.7, 4.4 |
| requests hang, four in five | 4.2, 5.4 | 7.4, 7.0 |
| requests hang for 3 s in 4 | 4.6, 7.3 | 5.6, 12.2 |

On the final build twelve scenes, six at a time, all passed. They include the other five of the eleven.

## Slack

`a_peer_that_falls_silent_while_it_is_being_asked_costs_a_sick_node_little_time` allows 10 s, and usually took 7.4 to 8.9. With more seeds, one run in 46 took 10.5.
We guessed that chance had chosen the silent peer twice, and had peers asked in turn. Then one in 105 took 10.5.
By the times in its log, the first race went to the silent peer, and the next ones were over a read of unknown size, which was allowed half a second for bytes that never came. A read now gets that time only once they do, and the longest of 180 runs took 9.5 s.
