# Faults that overlap

**Problem.** With one fault at a time, every failover kept P5's 20 s. With 100 random faults in five minutes (`tests/faults/random.toml`), three seeds of eight broke it,
though not in every replay, and the longest wait was 46 s. No acknowledged write was lost.

We merged the nodes' logs with the lab's timeline, logged every round of the [health check](health-is-progress.md), and followed each violation and each near miss.
The bucket's pacing, which we had suspected, was not the cause. Nearly everything had one root: **a sick node depends on its peers to judge it and to seal it, and the design took them to be well.**

## Three timelines

Seed 703, in which node 7's route slows by 6 s over 10 s. Times are in seconds of the run.

| | before | after |
|---|---|---|
| the fault begins | 26.2 | 26.2 |
| the first round against the node ends | 31.9 | 29.8 |
| the node gives up its term | 35 to 38.5 | 33.3 |
| the bucket begins to throttle everyone | 35.1 | 35.1 |
| the term is sealed | 37.4 to 42.8 | 34.3 |

So the verdict raced the throttle. Once that had begun, a peer that got a 503 for its trial "failed too", and took evidence away. In the simulator, with half of all requests
throttled, the node was never convicted. That would explain the first report's waits of 30 s, since the throttle ends at 53 s; but none of our 28 replays lost the race so badly.
In those that came closest, the peer that was asked to seal was cut off at 36.1 s. And every second of an outage costs a database with interactive transactions about a second and a half,
because the backlog takes the writer's turn one durable commit at a time.

Seed 702. Node 5 restarted with a route that had slowed by 1.2 s, passed its trials, which allowed 1.5 s, and took databases at 71.7 s. It gave them up at 79.0.
Their next home, node 10, had joined at 78.4 although all its reads failed. It had been cut off earlier, still took its peers to be unreachable, and so found nobody to ask.

Seed 710. Node 0 had long ago found that the fleet could reach it, and was waiting only to be well. When it was, it joined, although it had been cut off meanwhile.

## Causes and changes

Each has a scenario in `testing/sim/tests/scenarios/overlaps.rs`, apart from the last two, which have unit tests.

| what went wrong | now |
|---|---|
| A peer's 503 excused a request that hung. | A failure excuses only one of its own kind. The peer tries again after a 503, unless the node got one too. |
| A peer that fell silent held up every round for 6 s, and each then counted for the node. | A peer is not asked again until it has answered. |
| A route of 1.0 to 1.5 s was never given up, though no wake over it ends within a client's 3 s. | A round trip is allowed 1 s. |
| A node joined with a route that was nearly slow enough to leave. | To join it is allowed 0.5 s. |
| A node joined because the one peer that it asked was sick too. | Three are asked, and one that does better keeps it out. The same for a pause. |
| Reachability and health were awaited side by side, so either answer could be minutes old. | They are checked in turn, and must pass in one go. |
| The seal of an unwell node waited 1 to 1.7 s for a read lease. | The node shuts its gate first, as in a drain. The seal's reason says so, for every sealer. |
| A stuck sealer stood first in the line of its own rescuers, which cost 2 s. | It stands last. |
| A read of unknown size was allowed the time of 2 MB, so it passed where writes failed. | It is allowed time for the bytes that it finds. |
| A node that was frozen for a minute while it started then exited, blaming the bucket. | The start-up probe does not count a pause, and doubles its timeout, so a slow route passes too. |

**Removed:** the sealer's flag that the holder has renounced its lease, and the single remembered peer. **Added:** three constants in `protocol::health`, two small ones in its driver, and one field in the answer to a ping.

## Tried or considered, and left out

- **Retrying a 503 on both sides of a round.** It keeps the statistics symmetric, but a node that alone has 80% of its requests refused would then mostly pass.
- **Asking three peers in every round, by majority.** It is no safer, costs three times the requests, and is slower when a third of the fleet is sick.
- **Rescuing a sealer as soon as its own evidence reaches 3.** In a scenario written for it the slowest seal took 6.2 s against 6.7, so it went again.

## Results

Each run is five minutes with 100 faults, alone on a machine of 4 cores, or of 8 for six of the last 32. The seeds include the three that first failed, and others that we added as they failed.

| | runs | with a violation | with a node that exited |
|---|---|---|---|
| before | 19 | 4 | 1 |
| before the changes to joining in turn, to read trials and to the probe | 12 | 2 | 1 |
| before the change to read trials | 12 | 0 | 0 |
| with all but the probe's doubling, on the new scheduler | 22 | 2 | 1 |
| with all | 10 | 0 | 0 |

`grey`, at 0.3 of its size, has a longest wait of 6.0 s and no takeover of a healthy node. The 53 scenes of the [gray audit](gray-audit.md) that slow, narrow, throttle or pause nodes pass.

## What is left

- **The two violations on the new scheduler are no slow failovers.** Each is the wake of a database that nobody had asked for since a fault 19 s earlier, whose seal was long over. It fell into a stall of
  the whole bucket, which was also throttled, and waited 2.0 and 2.5 s apart from the stall. The lab takes a database to be down until it has acknowledged a write, so one attempt that times out just then breaks its rule.
  We left the rule as it is, because the same strictness exposed the faulty joins. Expect it in about one run of fifteen.
- **Interactive transactions have the least slack.** The worst waited 18 s from the latest fault. A client that holds the writer's turn and sends its next step to a dead node keeps all others waiting for its 3 s timeout,
  and a waiter that times out loses its place. One database whose owner no fault had hit waited 24 s in that way, which P5 does not cover. Keeping a repeat's place in the line would shorten the tail.
  A late copy of a `BEGIN` whose transaction has ended probably also holds the turn now and then, until it is evicted after 5 s.
- **A machine with no CPU to spare breaks P5.** With a load average of 148 on 32 cores, seals still ended in time, but two runs had waits of 35 s.

## A ruling on the check

An independent reader judged that the first wake which falls into a stall is no breach of P5: the failover was over, and nothing was refused. The lab takes "nobody asked" for "still down".
The check has [since been changed](bugs/first_wake_called_slow.md) to excuse an attempt only if all of these hold, with a doctored history for each:

1. It timed out, was not refused, and overlapped a stall of the whole bucket.
2. The struck term had been seen sealed before the request was due.
3. No request to that database had waited or failed since the fault.
4. Neither its home nor the node that answered was under a fault meanwhile.
5. It was answered within 3 s of being due, leaving out stalled time but not throttled time.

The same reader ran 800 more random faults on `ee5cc7c`, with new seeds and no violation, and found it safe that a seal of an unwell node waits for no read lease.
That rests on the node's shutting its output gate before it says that it has given up. The model of read leases now has such a seal, and a flaw that leaves the gate open.
The break `an-unwell-node-keeps-its-gate-open` does the same in the node, and `a_node_that_has_given_up_its_term_answers_no_read_on_the_rest_of_its_lease` plays the stale read.
In lasting runs the sick node hears nothing for a read lease once a seal has begun, and 3 of the first 128 seeds catch that break.
