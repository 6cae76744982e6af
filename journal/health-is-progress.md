# Health is progress

**Problem.** The failure detector asked whether a node answers pings and whether its log moves. A node could pass both and serve nothing: with a route to the bucket
that took 5 s, reads that all failed, writes over 1,400 bytes that hung, a 403 on one prefix, or a process that ran for 30 ms in every 2 s. In `grey`, at
0.3 of its size, each such fault kept requests waiting for about as long as it lasted (39 to 45 s). `/ready` stayed 200, and nothing was logged.

The opposite mistake is as bad. Overload, slow SQL and a fault of the whole bucket look the same from inside, and a takeover only adds to them.

## Who judges, and by what?

| option | what goes wrong |
|---|---|
| A rule in the failure detector for each fault | Each is a special case, and the next fault is not on the list. |
| Peers time the requests that they forward to the owner | Slow SQL and overload convict it too. |
| The node compares its latency to the bucket with figures that its peers report | An idle peer has no figure for large writes, or for that prefix. |
| A fixed canary request, all the time | It costs requests on a healthy fleet, and misses a 403 on another prefix. |
| **The node repeats the very request that is overdue, harmlessly, and asks a peer to as well** | It needs the node to run, at least now and then. One that does not is silent, and is sealed as before. |

We built only the last. It is a direct test of the rule's own words, "when a peer would do better", and costs nothing while no work is overdue. The idea that a gray failure is a
difference between what two observers see is from Huang and others, *Gray Failure* (2017).

A harmless write is a compare-and-swap on a key that does not exist. It passes through the same proxies and permissions with the same size, and the store's own refusal is the success.

## How much evidence?

On a throttled bucket, half of all requests may fail at random, so "mine failed and yours passed" happens in one round of four. We add the rounds up in a cumulative sum:
+1 for that, −1 if both failed, −2 if the node's own passed. The worst case is a failure rate of a half, where the chance of climbing from 0 to *n* is about 3.6<sup>−*n*</sup>.
A fleet of 80 makes some 1,600 such climbs in a brownout of 40 s. A limit of 8 would seal a healthy node in one brownout of 16, and 10 in one of 200, so it is 10.
These are calculated, and a unit test draws 20,000 rounds at each of six rates.

The same sum gives the hysteresis. A node leaves at 10 and returns at 0, so it does not rejoin with its fault, as it did when peers sealed it.

## What the simulator showed

`roost-sim run --lasting` holds one fault for minutes. It checks P5 meanwhile if the fault is one node's, and that nobody is sealed if it is everyone's.

| | seeds that failed |
|---|---|
| before | 87 of 600 |
| with trials, and with a node excused while a peer fails its trial too | 6 of 600 |
| with the first two corrections below | 3 of 1,500 |

Three things we had wrong:

- **A full link fails a trial.** With every node's link at 6 to 48 KB/s, a busy node failed, an idle peer passed, and the load went round the fleet. That is overload. The peer
  must now also move the bytes that the node has in flight.
- **The bucket is not the only thing that stops.** With the background threads stuck, releases never ended. That now counts as a pause.
- **An excuse of 6 s was too short** (one of those three seeds). When a shared fault ends, a request that it swallowed is sent again only after up to 10 s, and the first node to recover sealed the other.

The other two of the three were [large tails](large-commits.md).

Random faults on real processes showed one more. A node that started or thawed while its large writes were failing joined at once, and cost its new databases 5 to 6 s before it left
again (2 runs of 5). Now every join begins with trials. They replaced an older check, a single small write.

[The audit](gray-audit.md) showed two more. We had kept the trial of a request that merely hung to 16 KB, so as to add nothing to a full link, and so it passed on a route where only
larger requests hung. It now has the full size, and a full link is told apart by the speed that transfers have had lately. And a node with no peer to ask could never be found unwell.

We hoped to delete the older rule, "it answers, but its log is silent". It has to stay: it is twice as quick for a node that is cut off outright, and it is the only one that works when the log's own threads are stuck.

## Denied deletes

These stopped a node by another way. Undeleted layers filled the term's list of GC intents, checkpoints waited for room in it, and uncheckpointed commits then made the node refuse
everything. A handover cannot help when the policy is the same for all. Garbage is the lesser harm, so a node whose deletes fail now takes databases off the list, and remembers their layers in memory.
