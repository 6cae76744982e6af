# A peer confirms each read

**Problem.** A read lease is measured on the owner's clock. If a hypervisor hides a pause, the owner wakes with a lease that looks fresh, and answers from its old state until its next segment is refused.
In the simulator (`hidden_pauses.rs`) an owner that was paused with its clock, and replaced, gave the old value to a plain read, to a read in an open transaction and to `GET /db/NAME`.
Exports and forks were safe already, since they wait for a new segment.

**Options.** Only the last was built.

| option | cost |
|---|---|
| make every read strict | A round trip to the bucket for each read, and an idle log writes as often as a busy one. |
| compare the wall clock with the monotonic one | A hypervisor that hides a pause can hide it from both. |
| always require a peer's word | A node alone, or one whose only peer has died, could not read. |
| **require the lease, and a peer's word if one answers soon** | A round trip to a peer for a direct read. A stale read remains possible for a node that has no peer to ask. |

The question is `Message::Silent` about the asker's own term. Earlier builds already answer that with a time only while they know the term to be open, so it works during a rolling deploy.
Its other answer does not tell a sealed term from one that the peer has yet to learn of. So a doubt makes the read strict, which is right in both cases, and does not end the term.

**Two holes in the plain rule**, neither of which needs a partition:

- Every peer may have been restarted during the pause. None then answers for the term that the owner knew, and the lease alone would decide. So after 75 ms the read asks for a segment too.
- Seals are announced only to open terms. A node that has drained still forwards and answers, and knows of no seal. So only a node that is serving confirms. `a_node_that_has_drained_confirms_no_read` fails without either half of that.

We thought of not asking peers that were silent a moment ago, so that no read would wait for a frozen one. But a pause could begin in that moment. They are only passed over while another peer answers.

**Measured** on three real nodes over loopback, with `cloud` latency, 2,000 reads from a Python client, in one run on a busy machine. The old binary was an optimized build and the new one a development build,
so the last column overstates the cost: the forwarded read, which asks nothing, shows how much.

| p50 / p99, ms | questions | `d96828e8` | now |
|---|---|---|---|
| forwarded | 0 | 0.9 / 4.2 | 1.5 / 4.0 |
| direct, one client | 2,000 | 0.4 / 2.7 | 2.0 / 4.7 |
| direct, 16 clients | 456 | 4.4 / 14.8 | 7.0 / 16.5 |
| direct, with peers of `d96828e8` | 2,000 | | 1.9 / 4.7 |
| direct, watcher frozen (200 reads) | | 0.7 / 1.7 | 2.1 / 7.1, and 28 at most |
| direct, both peers frozen (5 reads) | | 1.3 / 1.7 | 168 / 204, each settled by a segment |

It has not been measured on a loaded fleet, where each hop can also meet a request thread's rest of up to 4 ms.

**Checks.** The model of read leases has a mode in which the holder's clock stands still. It holds if a peer hears of a seal before that ends, and fails if the peer may be cut off,
or if a read shares a question that was sent before it arrived. There is no deliberate break for this: the random seeds mix stopped clocks with partitions, and so make all reads strict.
The six breaks of the lease switch confirmations off, since those would otherwise hide them.
