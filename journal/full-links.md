# Full links

## The problem

At the target [the links filled](where-the-time-goes.md#at-the-target-the-links-fill), and three of Roost's own rules made that a collapse. Sound nodes gave up their databases 35 times, the tail's limit shrank until commits waited for packs, and 441 moves by load added their bytes.
A later run at a quarter had four such failovers in a zone's loss, three of them on one node, each just after it had rejoined into its herd of claims.

## Reproducing it

The simulator's narrow link shared its bytes fairly, so a small request was hardly slowed. `BucketFault::Bloated` adds a queue: each request first waits behind the machine's unsent bytes, up to the length of a buffer.
`measure_a_fleet_on_full_links` offers commits at a fixed rate over such links, of uneven width.

## Ill health

A race asks whether a peer would do better, but the peer runs it without the node's load. It was made to move the node's backlog too, up to 1 MB, which is nothing on a link of 100 MB/s.

| option | what came of it |
|---|---|
| Have the peer move the whole backlog | Not built: it adds megabytes to links that are full. |
| Give every strained node's sprints 3 s | Not built: a route that turns 1.5 s slower under load looks just the same, and would never be found. |
| Do that only if a quarter of eight peers are strained too | Built first. We guessed that giving up does help where peers are idle. It does not: the node rejoins, and fills its link again. It halved the failovers, and no more. It was never committed. |
| **Do that while some of the node's own writes are on time** | Kept. It asks no peer. |

The median and the 99th percentile of a commit's wait, and the failovers of sound nodes, in one run of 45 to 50 s each:

| nodes; links, MB/s; buffer; commits a second each | before | with the peers' word | kept |
|---|---|---|---|
| 3; 2.5 to 20; 1.5 s; 100 | 141 ms, 8.7 s; 3 | | 131 ms, 3.0 s; 0, in 40 s |
| 4; 2 to 20; 2 s; 100 | 134 ms, 6.1 s; 2 | 131 ms, 7.8 s; 1 | 134 ms, 4.1 s; 1 |
| 6; 1 to 8; 1.5 s; 60 | 481 ms, 15.7 s; 4 | 400 ms, 9.7 s; 2 | 318 ms, 11.7 s; 2 |

The last two columns have the change to the tail too. In the last two rows a node is offered more than its link can ever carry, so its queue never drains. **Such a node still gives up**, since nothing tells it from one whose route is slow.
On the real machines a bare PUT's median was 163 ms, so their queues did drain.

**The cost.** A strained node that is really sick is found later. With its large writes hanging, its seal ended 12 s after the fault began. `a_full_link_does_not_hide_that_its_node_is_sick` holds that, and routes that turn 1.5 and 5 s slower, to 18 s.

## The tail

Its limit followed the speed of one transfer, and fell to 16 MB whenever the window closed. But a full link gives each transfer little while it carries a lot, and a seal reads with many requests at once. So the limit now also follows what all uploads have moved in the last 4 s.

| one node; its link; its commits | before: p50, p99, longest | after |
|---|---|---|
| 20 MB/s; 500 a second, with blobs of 8 KB | 444 ms, 4.75 s, 5.0 s | 349 ms, 0.72 s, 0.80 s |
| 24 MB/s; 350 a second, with blobs of 12 KB | 408 ms, 1.68 s, 1.9 s | 337 ms, 1.05 s, 1.2 s |

The cost is that a node which dies with a full link leaves up to 3 s of its uploads for its seal to read and write again.

## Moves by load

A node whose link is full counts that as an upheaval, so it neither moves nor takes a database until its readings have settled. A peer that says that it is strained is not chosen. Neither was measured: the simulator's costs for CPU and its narrow links have not been run together.

## A large fleet that is short of CPU

`measure_a_fleet_that_is_short_of_cpu` charges 1 ms for each poll of a task, which is far more than a real machine needs. It offers each node 60 commits a second for 20 s on a slow bucket, and then a trickle. One run each, for a node and second, in the minutes afterwards:

| nodes | commits | messages | of those, pings | seals |
|---|---|---|---|---|
| 4 | 4 to 7 | 39 to 67 | 12 to 14 | 0 |
| 27 | 1 | 85 to 90 | 12 to 13 | 0 |

Neither had worked off its backlog when the run ended, after 100 s or more. Failure detection adds nothing: the pings are those of a calm fleet, and nobody is sealed.
But the larger fleet does a fifth of the work, and each node sends about three other messages a second for each peer. We suspect the news of [tickets](tickets.md), which would then grow with the square of the fleet. That was not traced, or fixed.

## On many machines, the rule hid two slow routes

In a second run at a quarter of the target, with `da1c5075`, no sound node gave up. But two nodes that shared one slow machine of the bucket kept their databases for all of 200 s, with a commit's p99 at 12 s and requests unanswered. Both logged overdue requests throughout.

| a node's writes to its log, from 60 to 220 s | how many | within 0.2 s | 0.8 s | 1.6 s |
|---|---|---|---|---|
| one of the two | 2,349 | 2% | 53% | 77% |
| a sound one | 5,383 | 73% | 96% | 97% |

**This is very likely the new rule.** No metric or line of the log showed strain or a race, so that is inferred. A slow route leaves a busy node a backlog, which makes it strained. Half of its writes landed within 1 s, and the rule asks for only one in five seconds. So its sprints had 3 s, which most met, and each of those took two points of evidence away.
Our wrong guess was that a slow route delays every request by as much. A route through a machine that is full behaves as a queue does, though the queue is not the node's own. In the run before, with 1 s, nodes did give up, and one of them three times; so some of those that we had called sound may have had such routes.

### The excuse lapses

The simulator's `Slow` fault gives a request 0.2 to 3 s, much as in that table. Two nodes of five had it, on links of 3 MB/s. Both were strained. One gave up after 100 s, and the other not in 120.

A node now has the 3 s for only 40 s of falling behind. It keeps them beyond that if over a quarter of eight peers say that they are strained too, since those could not carry its databases.
The count does not run down while the node holds no term, so one that rejoins with the same route soon gives up again, and `protocol::relapse` then keeps it out. `roost_strained` shows the state.

| what counts, and for how long | the two gave up after | a node whose link is full of its own commits, for 45 s |
|---|---|---|
| The time with work overdue, less that with none, up to 20 s | 35 to 46 s, in a fleet of seven | **gave up on 2 of 16 seeds** |
| The same, up to 40 s | 83 and 105 s | not run |
| **The time in which work has been overdue within 5 s, up to 40 s** | 43 and 50 s | keeps its databases on the test's two seeds |

**Wrong guesses.** We expected such a node to be overdue all the time, and a full link only now and then. With its requests hedged, the first is overdue for about two thirds of the time, and on some seeds the second is too.
So the rule does not tell whose queue it is. A node whose own link stays full, while its peers have room, now gives up after about 45 s as well.
Comparing what the two links carry might tell them apart, and was not built. The 20 s of P5 are [still missed](bugs/mildly_sick_node_stays.md).

[On many machines](where-the-time-goes.md#where-a-zones-seconds-go), two nodes with narrow routes gave up after 44 and 48 s, and no sound node did, through a zone's loss too.

**Errors get no excuse.** A node whose large writes are refused has a backlog too, and was strained. With 413s it gave up after 12.6 s, and now does after 6 to 8.

## Not done

[large_fleet_collapses](bugs/large_fleet_collapses.md) has nodes that share full cores with their store, which the simulator cannot model, and it was not run again.
