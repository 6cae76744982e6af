# Joins, watching and deaths in a large fleet

## The problem

`many-nodes` did not form: 300 nodes were not ready in 90 s. Every node computes homes for itself, so each must hear of each join and death, and one message to every node is the floor. Much more than that grew with the square of the fleet, or fed on itself.

## What was changed

| it was | it is |
|---|---|
| A joiner read every term's record. | With over 32 unknown it reads four, and asks their holders about the rest. An earlier build does not answer that, and then it reads them, sixteen at a time. |
| It asked every node to ping it, and on failure read every record again, each second. | It asks a jury of fifteen, and reads only theirs again, up to 4 s apart. |
| Every node read a joiner's record, to see that it shares the bucket. | A listing of `members/` shows that for all of them. A node with over three look-ups under way lists instead. |
| Every node read each step of each seal, while up to four were under way. | [Believing the sealer](takeover-steps.md#the-sealers-word) ended that, and is in the figures for deaths below, but was taken out again. |
| Each suspect had its watcher probe the whole fleet at once, and again every 0.4 s. | It first waits 6 ms for each node. Among 300, silence has convicted a dead peer by then, and a slow one has answered. |
| Each death had every node read `policy` and list `rules/`. | After one such read a node waits 5 ms for each node. |
| Each round of pings counted every node's rank for every other. | The line is walked from its subject, and only as far as the third. |
| A refused read of a record or a log was repeated within 120 ms for ever. | After 2 s the pause grows, to 1 s. |

A jury is a sample. If a third of a large fleet is split off, about 9% of that side's joiners have a jury that lets them in, and each costs one more failover. A jury drawn anew for each attempt would let every one in, sooner or later.

## Counts

`NODES=300 cargo test -p roost-sim --test scenarios -- --ignored --nocapture measure_what_each_event_costs`, one seed, with two databases for each node. Requests to the bucket in the ten seconds from each event, before and after:

| nodes | 20 | 80 | 300 |
|---|---|---|---|
| nothing happens | 581, 589 | 2,347, 2,320 | 8,779, 8,633 |
| all start | 1,422, 1,410 | 10,441, 6,469 | **105,186, 24,510** |
| one joins | 652, 651 | 2,458, 2,347 | 9,178, 8,781 |
| one is killed | 776, 744 | 2,730, 2,566 | 9,651, 8,981 |
| a third are killed | 1,943, 1,727 | 10,493, 6,370 | 39,939, 23,822 |
| that third joins again | 906, 951 | 6,851, 4,823 | 70,915, 27,708 |
| a third lose power | 1,808, 1,832 | 10,648, 7,008 | 44,273, 25,185 |
| the other two thirds restart at once | 3,714, 4,381 | 32,174, 27,299 | not finished, 180,096 |

When all start, a node makes 71, 81 and 82 requests at the three sizes, where it made 71, 131 and 351. When a third of 300 lose power, messages between nodes fell from 209,000 to 98,000, of which about 24,000 are the usual pings.
The changes were measured together, and before the last few of [takeover-steps](takeover-steps.md) and the limit of sixteen reads.

**The cost.** A hundred nodes that join at once take 1.9 s where they took 0.7, on a simulated bucket with no limit: asking an informant is two more round trips, and a listing may wait 250 ms. One join is as quick as before.
Among 300 nodes, one that is cut off from its peers alone is sealed about 4 s later, on paper.

## Real nodes, after the first round

**`many-nodes` still did not form,** on twelve cores. 294 of the 300 had joined within 8 s. From the third second on the test bucket stopped answering many nodes, its queue of connections overflowed, and after 25 s peers began to seal those that landed nothing.
The bucket had 20,000 descriptors, 66 for each node, and 90,000 TLS handshakes between nodes fell in the same seconds. We did not separate the two. A joiner could then have 64 reads in flight, which is why it now has sixteen; that was not run at 300.

## The second round

| it was | it is |
|---|---|
| Every announcement called every node, so a start opened 90,000 connections in seconds. | Among over 32 nodes, news goes to one *herald* in each eighth of the ring, which passes on what many have said in one bulletin. |
| Every node read each seal's record. | A peer's word only takes the term out of the ring. The record is read when a claim or a sweep needs it. |
| A watcher's count probed the whole fleet. | It probes 24, and doubles that until one side leads by three standard deviations. All of its inquiries share one count. |
| Each late answer began probes, looks and trials, which made other answers late. | A node looks into six suspects at once, turns only to its 24 neighbours, and does a quarter as much while it has no read lease itself. |
| The lab asked all 300 nodes for the fleet's list ten times a second. | It asks one at a time. |

## A restart

No living peer can tell a joiner who the dead were, so each read every record. A roster in one object was planned for that, and would have needed format 4.
But a dead term matters only to its watchers, to the process at its address, and to those who claim its databases. So if over 96 terms are listed and none of 28 has a living holder, a joiner reads only those.

## Three hundred nodes

With all of the above, `many-nodes` formed on twelve cores in 25 s, and ran at 10 to 11 of them. **When a third were killed it collapsed:** no seal ended in the next two minutes, and the bucket left requests unanswered for 10 s.
In a profile of the restart that followed, the logs' threads had 71% of the CPU and the bucket 2%. We had counted requests and messages, and never CPU.

| it was | it is |
|---|---|
| Every node polled each seal five times a second, and walked the whole ring and the list of seals each time. That is the cube of the fleet. | One loop follows all seals, and a line is walked only as far as the turns that have come. |
| Each seal could have 256 requests in flight, each on a new connection. A hundred could ask for more than the bucket's 20,000. | They share 5,000. A watcher's count tells it how many seals to expect before it has heard of any. |
| A listing that took over 1 s made a sealer read up to 512 cells. | It first reads one, and waits twice as long as that took. |

These three (`d5c6f027`) were measured only together and on 32 cores. That build was `b989d8c6` with them and with [the race](health-by-race.md). So we cannot say how much of the gain is theirs and how much the cores', and twelve cores were not tried again.
Format 3, `--profile quick`, the data in memory, on a quiet AMD EPYC:

| | `many-nodes`, seed 1 | seed 2 | mark | `zone` | mark |
|---|---|---|---|---|---|
| all ready after, s | 10.7 | 6.0 | | 3.3 | |
| databases moved | 1,024 | 1,024 | 800 | 19,627 | |
| their longest wait, s | 4.32 | 3.97 | 5 | 2.46 | 5 |
| bystanders' commit p99, ms | 192 | 188 | 400 | 188 | |
| violations; healthy takeovers | 0; 0 | 0; 0 | 0 | 0; 0 | 0 |
| cores of the nodes; of the bucket | 6.8; 1.3 | 6.7; 1.3 | | 8.2; 0.8 | |
| dollars an hour | 75.1 | 74.4 | | 22.6 | |

Three quarters of the hundred seals began within a second of the first. In a sample of sixteen, each took 1.2 to 2.5 s, of which up to 1.7 were the wait for the read lease.
The failover took the machine from 9 busy cores to about 16 for three seconds.

## At nine tenths of the CPU

`d5c6f027` on twelve cores of a busy machine collapsed **before any node was killed,** as the warm-up's load filled the cores. A profile, in cores:

| | request threads | log threads | the test bucket |
|---|---|---|---|
| no load | 1.4 | 1.9 | 0.5 |
| half of the load | 4.1 | 2.0 | 0.8 |
| just collapsed | 5.8 | 3.9 | about 0.4 |

So the logs' threads did twice as much while the bucket did half. Reading for what feeds on lateness found these:

| it was | it is |
|---|---|
| A read's confirmation that was 25 ms late went to the next peer, and so on round the whole ring. Each needed a TLS handshake, and was late in its turn. | It goes round six peers, and waits twice the usual answer. |
| A ping had 0.3 s whatever others took. After that came relays, and an inquiry that woke twenty times a second. | In a large fleet those limits and gaps [stretch](../crates/protocol/src/strain.rs) with the median answer. |
| Six inquiries ran at once, and each that ended made room for the next. | A node that is stretched or has no read lease begins one in a round. |
| A busy node pinged every peer for its load. | It pings 32. |
| Each round of the watch walked every peer and every record. | It has lists of the troubled and the unsealed. |
| Each death rebuilt the placement, which searched the nodes for each seat: the cube of the fleet. | It looks them up. |

In the simulator, with every link narrowed to 500 bytes a second, 25 nodes sent **10.4 times** their usual messages. Thirty, which count as a large fleet, sent **0.27 times** theirs. The changes were measured only together.

**But our guess that the nodes kept themselves down was mostly wrong.** A third of `many-nodes` on four cores, 90% busy or more, lost a third of its nodes. One run each, at different times:

| | before | after |
|---|---|---|
| as the lab runs it | collapsed | collapsed, before the kill |
| with the test bucket at a higher priority, as a diagnosis: longest wait | 7.5 s | 7.9 s |
| its healthy takeovers | 1 | 0 |
| its reads of the bucket a second | 552 | 422 |

On full cores the kernel gives the test bucket a few threads' share among hundreds. The fleet then has a stalled bucket, and its retries keep the cores full. A real store does not share the nodes' cores.
Both builds recover when the bucket gets its CPU, though later than the mark of 5 s.

## What is left

- A fleet of up to 25 nodes keeps fixed limits on its pings.
- By reading, a node that has missed the news of many deaths catches up only six terms at a time.
- **A large fleet with a light load is dear.** Each of its commits has segments of its own, so `many-nodes` pays $14 for a million.
- **A stall makes a node open more connections,** for copies and segments. Nothing bounds their sum, and on a store that is short of connections that feeds on itself.
- Every successor reads the index of each pack of each dead node that it inherits from.
